package org.quorate.desk.prepare;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.quorate.mail.Letters;
import org.quorate.mail.SentCodes;
import org.quorate.mail.SingleMails;
import org.quorate.protocol.definition.Manifest;
import org.quorate.registrar.CorrectedAddresses;
import org.quorate.registrar.MemberRow;

/** What a batch of letters was made from. Make it before them, so that it misses no change. */
final class LetterSources {
  private final OfficeFolder folder;
  private final Manifest manifest;
  private final CorrectedAddresses register;
  private final String electionFile;
  private final Map<Integer, MemberRow> corrected;
  private final Map<String, List<SentCodes.Code>> byFile = new HashMap<>();

  /** The roll indexes of the letters' codes. */
  private final BitSet codes = new BitSet();

  private int letters;
  Instant deadline = Instant.MIN;

  LetterSources(OfficeFolder folder, Manifest manifest, CorrectedAddresses register)
      throws IOException {
    this.folder = folder;
    this.manifest = manifest;
    this.register = register;
    electionFile = folder.text();
    corrected = register.changes().corrected();
  }

  void add(SentCodes.Code letter) {
    byFile.computeIfAbsent(Letters.fileOf(letters++), _ -> new ArrayList<>()).add(letter);
    codes.set(letter.index());
  }

  /** A letter that nobody has opened cannot have been printed, so it counts only from now. */
  synchronized void noteOpened(String file) throws IOException {
    List<SentCodes.Code> opened = byFile.get(file);
    if (opened != null) {
      SentCodes.noteLetters(folder.lettersLog, manifest, opened);
      byFile.remove(file);
    }
  }

  /** Whether each letter would still say the same, and nobody else has come to need one. */
  boolean areUnchanged(Instant deadlineNow) throws IOException {
    CorrectedAddresses.Changes now = register.changes();
    return !deadlineNow.isAfter(deadline)
        && electionFile.equals(folder.text())
        && !codes.intersects(now.revoked())
        && now.corrected().values().stream()
            .filter(member -> !member.equals(corrected.get(member.index())))
            .allMatch(member -> !codes.get(member.index()) && SingleMails.canReach(member.email()));
  }
}
