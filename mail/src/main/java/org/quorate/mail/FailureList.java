package org.quorate.mail;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.quorate.base.PendingFile;
import org.quorate.election.DisplayText;
import org.quorate.election.Progress;
import org.quorate.memberlist.Csv;
import org.quorate.memberlist.Member;
import org.quorate.memberlist.MemberIds;
import org.quorate.memberlist.MemberList;

/**
 * The file of members whom mail has not reached. A run changes only the rows that it deals with.
 */
final class FailureList {
  record Row(String id, String name, String email, String reason) {
    static Row of(Member member, String reason) {
      return new Row(
          DisplayText.fromCell(member.id()),
          MailMerge.name(member),
          DisplayText.fromCell(member.email()),
          reason);
    }
  }

  final Path file;

  /** By the likeness of the id, since a spreadsheet may have saved either file. */
  private final Map<String, List<Row>> earlier = new LinkedHashMap<>();

  private FailureList(Path file) {
    this.file = file;
  }

  static FailureList read(Path file) throws IOException {
    FailureList list = new FailureList(file);
    if (Files.exists(file)) {
      MemberList rows = MemberList.of(file);
      int reason = rows.headings().indexOf("reason");
      if (reason < 0) {
        throw new IOException(file + " is no list of failures, and is in the way. Move it.");
      }
      rows.forEach(
          "",
          Progress.NONE,
          member ->
              list.earlier
                  .computeIfAbsent(MemberIds.likeness(member.id()), _ -> new ArrayList<>(1))
                  .add(Row.of(member, DisplayText.fromCell(member.cell(reason)))));
    }
    return list;
  }

  /** Drops what earlier runs wrote about her. */
  void settle(Member member) {
    List<Row> alike = earlier.isEmpty() ? null : earlier.get(MemberIds.likeness(member.id()));
    if (alike != null) {
      Row hers = Row.of(member, "");
      alike.removeIf(row -> row.id.equals(hers.id) || row.name.equals(hers.name));
    }
  }

  /** Writes this run's rows after the earlier ones that stand, and returns how many those are. */
  int write(List<Row> fresh) throws IOException {
    List<Row> rows = new ArrayList<>();
    earlier.values().forEach(rows::addAll);
    int kept = rows.size();
    rows.addAll(fresh);
    if (rows.isEmpty()) {
      PendingFile.delete(file);
      return 0;
    }
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Csv csv = new Csv(bytes, Csv.Reader.SPREADSHEET, "member_id", "name", "email", "reason");
    for (Row row : rows) {
      csv.row(row.id, row.name, row.email, row.reason);
    }
    csv.flush();
    // Not a SecretDraft, which cannot be committed after Ctrl-C. The list holds no code.
    PendingFile.replaceSecret(file, bytes.toByteArray());
    return kept;
  }
}
