package org.quorate.organiser.prepare;

import java.io.IOException;
import java.time.Instant;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import org.quorate.organiser.mail.SingleMails;
import org.quorate.organiser.registrar.CorrectedAddresses;
import org.quorate.organiser.registrar.HelpDesk;
import org.quorate.organiser.registrar.Holder;

/** What a batch of letters was made from. Make it before them, so that it misses no change. */
final class LetterSources {
  private final OfficeFolder folder;
  private final CorrectedAddresses register;
  private final String electionFile;
  private final Map<Integer, Optional<Holder>> changes;

  /** The roll indexes of the letters' codes. */
  final BitSet codes = new BitSet();

  Instant deadline = Instant.MIN;

  LetterSources(OfficeFolder folder, HelpDesk desk) throws IOException {
    this.folder = folder;
    register = new CorrectedAddresses(desk);
    electionFile = folder.text();
    changes = register.changes();
  }

  /** Whether each letter would still say the same, and nobody else has come to need one. */
  boolean areUnchanged(Instant deadlineNow) throws IOException {
    Map<Integer, Optional<Holder>> now = register.changes();
    return !deadlineNow.isAfter(deadline)
        && electionFile.equals(folder.text())
        && now.entrySet().stream()
            .filter(one -> !one.getValue().equals(changes.get(one.getKey())))
            .noneMatch(
                one ->
                    codes.get(one.getKey())
                        || one.getValue()
                            .filter(member -> !SingleMails.canReach(member.email()))
                            .isPresent());
  }
}
