package org.quorate.base;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's private data folder, which one process at a time may hold. */
public final class DataFolder implements AutoCloseable {

  private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);
  private static final String OWNER = "owner";

  private final Path path;
  private final LockFile lock;
  private final Map<String, byte[]> known = new HashMap<>();

  private DataFolder(Path path, LockFile lock) {
    this.path = path;
    this.lock = lock;
  }

  /** Creates the folder if need be, and locks it until closed or until the process ends. */
  public static DataFolder open(Path folder) throws IOException {
    PendingFile.createFolder(folder, permissions("rwx------"));
    Path path = folder.toRealPath();
    LockFile lock =
        LockFile.take(
            path.resolve("lock"),
            "another process is using the data folder %s. Stop it, or choose another folder."
                .formatted(folder));
    try {
      PendingFile.sweep(path);
      // Its last holder may have been killed between a rename and this sync.
      PendingFile.syncFolder(path);
      return new DataFolder(path, lock);
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  private static FileAttribute<?> permissions(String mode) {
    return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(mode));
  }

  /**
   * Marks the folder as one node's, and refuses it if it is another's. A damaged mark is written
   * anew.
   *
   * @param role "authority" or "replica"
   */
  public void claim(String role, String election, int number) throws IOException {
    String mark = "quorate-" + role + "/1 " + election + " " + number;
    Path file = resolve(OWNER);
    String found = Files.exists(file) ? new String(FolderDisk.readWhatIsLeft(file), US_ASCII) : "";
    if (found.equals(sealed(mark))) {
      guard(OWNER, found.getBytes(US_ASCII));
      return;
    }
    String other = found.substring(0, Math.max(0, found.lastIndexOf(' ')));
    if (found.equals(sealed(other))) {
      throw new IOException(
          "%s holds the data of another election or %s: %s. This is %s %d of the election %s. Check --election, or give it a folder of its own."
              .formatted(
                  path,
                  role,
                  other.replaceFirst("quorate-(\\w+)/1 (\\w+) (\\d+)", "$1 $3 of the election $2"),
                  role,
                  number,
                  election));
    }
    if (role.equals("replica") && holdsSums()) {
      throw new IOException(
          path + " holds the data of an authority. Give this replica a folder of its own.");
    }
    write(OWNER, sealed(mark).getBytes(US_ASCII));
  }

  private static String sealed(String mark) {
    return mark + " " + Integer.toHexString(mark.hashCode()) + "\n";
  }

  /** Authorities of release 0.2.0 left no mark. */
  private boolean holdsSums() throws IOException {
    try (var files = Files.newDirectoryStream(path, "{sums,opening,fork-evidence}-*")) {
      return files.iterator().hasNext();
    }
  }

  public Path path() {
    return path;
  }

  public Path resolve(String name) {
    return path.resolve(name);
  }

  /** Replaces a private file durably. After a crash it holds the old bytes or the new, whole. */
  public synchronized void write(String name, byte[] bytes) throws IOException {
    PendingFile.replacePrivate(resolve(name), bytes);
    known.put(name, bytes);
  }

  /** Notes what a file that was read and checked holds, for {@link #scrub}. */
  public synchronized void guard(String name, byte[] bytes) {
    known.put(name, bytes);
  }

  /** Writes again, from memory, each written or guarded file that has changed. */
  public synchronized void scrub() {
    known.forEach(
        (name, bytes) -> {
          try {
            if (!holds(name, bytes)) {
              LOG.warn("{} is damaged, and is written again", resolve(name));
              PendingFile.replacePrivate(resolve(name), bytes);
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private boolean holds(String name, byte[] bytes) {
    try (InputStream in = Files.newInputStream(resolve(name))) {
      return Arrays.equals(in.readNBytes(bytes.length + 1), bytes);
    } catch (IOException unreadable) {
      return false;
    }
  }

  /** Deletes a file durably. */
  public synchronized void delete(String name) throws IOException {
    known.remove(name);
    Files.deleteIfExists(resolve(name));
    PendingFile.syncFolder(path);
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
