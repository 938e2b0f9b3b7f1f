package org.quorate.base;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells a folder that was put back from files. The stamp is a file that states its own {@link
 * BirthTime}. It is made anew as the log grows, so that copying over the folder in place shows too.
 * A hard link shares the birth time, so a stamp that has one is falsified once it has been
 * replaced.
 */
public final class FolderStamp {
  /** The time is there twice, so that a damaged stamp is not taken for a copied one. */
  private static final Pattern FORMAT = Pattern.compile("quorate/stamp/1 (-?[0-9]+) \\1\n");

  private final Path folder;
  private final Path file;
  private long stampedSize = -1;

  public FolderStamp(Path folder) {
    this(folder, "stamp");
  }

  /** For one of several logs in a folder. */
  public FolderStamp(Path folder, String name) {
    this.folder = folder;
    this.file = folder.resolve(name);
  }

  /** False if there is no whole stamp, as in a new folder, or one of release 0.3.0. */
  public boolean showsCopy() throws IOException {
    if (!Files.exists(file)) {
      return false;
    }
    Matcher stamp = FORMAT.matcher(new String(FolderDisk.readWhatIsLeft(file), US_ASCII));
    return stamp.matches() && !stamp.group(1).equals(String.valueOf(BirthTime.of(file)));
  }

  /** Stamps the folder, unless it was stamped at this size of the log. */
  public synchronized void renew(long logSize) throws IOException {
    if (logSize == stampedSize) {
      return;
    }
    Path next = folder.resolve(file.getFileName() + ".next");
    Files.deleteIfExists(next);
    Ownership.PUBLIC.create(next, file).close();
    BirthTime.state(next, FolderStamp::stating);
    if (Files.exists(file) && (int) Files.getAttribute(file, "unix:nlink") > 1) {
      replaceLinked(next);
    } else {
      PendingFile.rename(next, file);
    }
    stampedSize = logSize;
  }

  private void replaceLinked(Path next) throws IOException {
    try (FileChannel linked = FileChannel.open(file, WRITE)) {
      PendingFile.rename(next, file);
      // No power cut may bring the falsified one back into this folder.
      PendingFile.syncFolder(folder);
      linked.truncate(linked.write(ByteBuffer.wrap(stating(-1)))).force(true);
    }
  }

  private static byte[] stating(long born) {
    return ("quorate/stamp/1 " + born + " " + born + "\n").getBytes(US_ASCII);
  }
}
