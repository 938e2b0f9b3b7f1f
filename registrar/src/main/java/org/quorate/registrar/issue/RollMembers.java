package org.quorate.registrar.issue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.quorate.election.CredentialSeed;
import org.quorate.election.Progress;
import org.quorate.election.RollHalves;
import org.quorate.memberlist.Banding;
import org.quorate.memberlist.MemberList;
import org.quorate.protocol.definition.Definition;

/** The members for whom a registrar's secret made a roll, until the codes are issued. */
public record RollMembers(Path secret, Definition definition) {
  /** Why this list could get no codes from that roll. */
  public Optional<String> differenceFrom(MemberList list, Progress progress) throws IOException {
    CredentialSeed seed = CredentialSeed.read(secret, definition);
    MemberList.Checked checked = list.checkAgain(progress);
    try {
      var _ = PublishedIds.beside(secret).rowsOf(list, checked, seed, progress);
      int[] bands = Banding.of(definition).bandsOfRows(list, progress);
      if (definition.registrars() == 2) {
        RollHalves.requireNotedFor(
            secret, definition, SortedIds.of(list, progress).digestWith(bands));
      }
      return Optional.empty();
    } catch (IllegalArgumentException differs) {
      return Optional.of(String.valueOf(differs.getMessage()));
    }
  }
}
