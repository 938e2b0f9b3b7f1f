package org.quorate.replica.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quorate.base.FolderDisk;
import org.quorate.base.PendingFile;
import org.quorate.protocol.definition.Manifest;
import org.quorate.replica.sequencer.RestoredLog;
import org.slf4j.LoggerFactory;

/**
 * The round that a replica's sequencer was last restored to. It is in the election folder, and so
 * outlives the data folder of a first try that was stopped and thrown away.
 */
final class RestoreNote {
  private static final Pattern FORMAT =
      Pattern.compile("quorate/restored/1 ([0-9a-f]{64}) ([0-9]{1,18})\n");

  private final Path file;
  private final String id;

  RestoreNote(Path election, Manifest manifest, int replica) {
    file = election.resolve("restored-" + replica);
    id = manifest.idHex();
  }

  /** Throws unless a log of this size is restored to a later round in this era. */
  void requireLater(long size, int era) throws IOException {
    if (Files.notExists(file)) {
      return;
    }
    Matcher note = FORMAT.matcher(new String(FolderDisk.readWhatIsLeft(file), US_ASCII));
    if (!note.matches()) {
      throw new IllegalArgumentException(
          "%s, the note of an earlier restore, is damaged. Delete it, and have every operator give a higher --era than then."
              .formatted(file));
    }
    long noted = Long.parseLong(note.group(2));
    if (note.group(1).equals(id) && noted >= RestoredLog.round(size, era)) {
      throw new IllegalArgumentException(
          "this replica has been restored before, and may have voted in the rounds that this restore would use. Start it on the folder that was made then, or on an empty one if the others have a quorum. To restore the board again, every operator must add the same era, of at least: --era "
              + RestoredLog.eraBeyond(noted, size));
    }
  }

  /** A node's election folder may be read-only, which must not keep a board down. */
  void write(long round) {
    try {
      PendingFile.replace(
          file, ("quorate/restored/1 " + id + " " + round + "\n").getBytes(US_ASCII));
    } catch (IOException e) {
      LoggerFactory.getLogger(RestoreNote.class)
          .warn("cannot write {}, so remember to give a higher --era at any later restore", file);
    }
  }
}
