package org.quorate.election;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import org.quorate.base.BirthTime;
import org.quorate.base.InPlace;
import org.quorate.base.Ownership;
import org.quorate.base.PendingFile;
import org.quorate.protocol.definition.Definition;

/**
 * An authority's note that something has not happened yet. It is written at a time when that is
 * certain, and deleted at the first sign that it has. So a lost disk loses the note, and an
 * authority that remembers nothing does not say that nothing has happened.
 */
public final class NotYetNote {
  /**
   * A counter answers a GET with 200 if it has a note of no log, 409 if it knows better, or 404.
   */
  public static final String NO_LOG_PATH = "/no-log";

  /** A header of a counter's replies about a journal, while it has a note of no amendment. */
  public static final String NO_AMENDMENT_HEADER = "no-amendment";

  private static final int MAX_BYTES = 64;

  private final String kind;
  private final Path folder;
  private final Path file;

  private NotYetNote(String kind, Path folder, Definition definition) {
    this.kind = kind;
    this.folder = folder;
    file = folder.resolve(kind + "-" + HexFormat.of().formatHex(definition.hash(), 0, 8));
  }

  /** That the log has no entry after the manifest. */
  public static NotYetNote ofLog(Path folder, Definition definition) {
    return new NotYetNote("no-log", folder, definition);
  }

  /** That this authority has stored no amendment for a registrar. */
  public static NotYetNote ofAmendment(Path folder, Definition definition) {
    return new NotYetNote("no-amendment", folder, definition);
  }

  /** Writes both, for an authority that is about to sign the manifest for the first time. */
  public static void writeBesideKeys(Path keyFile, Definition definition) throws IOException {
    Path folder = PendingFile.createFolder(SigningRecord.folder(keyFile));
    ofLog(folder, definition).write();
    ofAmendment(folder, definition).write();
  }

  public void write() throws IOException {
    Files.deleteIfExists(file);
    Ownership.PUBLIC.create(file, file).close();
    BirthTime.state(file, this::stating);
    PendingFile.syncFolder(folder);
  }

  /** A note shows nothing if it is from a backup, or could not have been deleted. */
  public boolean stands() {
    try {
      return Files.isWritable(folder)
          && Arrays.equals(SmallFile.read(file, MAX_BYTES), stating(BirthTime.of(file)));
    } catch (IOException | IllegalArgumentException unreadable) {
      return false;
    }
  }

  public void delete() throws IOException {
    if (Files.exists(file) && Files.isWritable(folder)) {
      if (Files.isWritable(file)) {
        // A backup may hold a hard link to it.
        InPlace.change(file, channel -> channel.truncate(0));
      }
      Files.deleteIfExists(file);
      PendingFile.syncFolder(folder);
    }
  }

  private byte[] stating(long born) {
    return ("quorate/" + kind + "/1 " + born + "\n").getBytes(US_ASCII);
  }
}
