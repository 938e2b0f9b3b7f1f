package org.quorate.mail;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.quorate.base.Require;
import org.quorate.election.DisplayText;
import org.quorate.election.Progress;
import org.quorate.mail.MailMerge.Issued;
import org.quorate.memberlist.Member;
import org.quorate.memberlist.MemberList;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.roll.Credential;
import org.quorate.registrar.issue.AddressCheck;

/**
 * The codes that reminders may carry. A code goes only to the address that it was issued for, so
 * neither an old file nor an id that a spreadsheet has changed can send it astray.
 */
final class ReminderCodes {
  private final Map<String, Issued> byId = new HashMap<>();

  /** Of a member's codes in these files, it keeps the one that has not been revoked. */
  ReminderCodes(List<Path> files, Manifest manifest, VotingState state) throws IOException {
    for (Path file : files) {
      MemberList list = MemberList.of(file);
      Columns columns = new Columns(list.headings());
      Require.that(
          columns.has("code") && columns.has(AddressCheck.KEY),
          "%s is no file of codes with the column %s.".formatted(file, AddressCheck.HEADING));
      list.forEach(
          "",
          Progress.NONE,
          row -> {
            String code = columns.value(row, "code");
            Issued issued =
                new Issued(
                    Credential.parse(manifest, code).member(),
                    code,
                    columns.value(row, AddressCheck.KEY));
            if (stands(issued, state)) {
              byId.put(columns.value(row, "memberid"), issued);
            }
          });
    }
  }

  Optional<Issued> of(Member member, VotingState state) {
    String email = DisplayText.fromCell(member.email());
    return Optional.ofNullable(byId.get(DisplayText.fromCell(member.id())))
        .filter(
            hers ->
                stands(hers, state)
                    && hers.check().startsWith(AddressCheck.ofEmail(hers.code(), email)));
  }

  private static boolean stands(Issued issued, VotingState state) {
    return !state.revoked().get(issued.index());
  }
}
