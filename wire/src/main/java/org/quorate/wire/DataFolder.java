package org.quorate.wire;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A node's private data folder, which one process at a time may hold. */
public final class DataFolder implements AutoCloseable {
  /** Closing any descriptor of a file drops the process's lock, so a second open is never tried. */
  private static final Set<Path> HELD = ConcurrentHashMap.newKeySet();

  private static final String OWNER = "owner";

  private final Path path;
  private final FileChannel lock;

  private DataFolder(Path path, FileChannel lock) {
    this.path = path;
    this.lock = lock;
  }

  /** Creates the folder if need be, and locks it until closed or until the process ends. */
  public static DataFolder open(Path folder) throws IOException {
    Files.createDirectories(folder, permissions("rwx------"));
    Path path = folder.toRealPath();
    if (HELD.add(path)) {
      DataFolder opened = null;
      try {
        FileChannel lock = FileChannel.open(path.resolve("lock"), CREATE, WRITE);
        if (lock.tryLock() != null) {
          opened = new DataFolder(path, lock);
          return opened;
        }
        lock.close();
      } finally {
        if (opened == null) {
          HELD.remove(path);
        }
      }
    }
    throw new IOException(
        "another process is using the data folder "
            + folder
            + ". Stop it, or choose another folder.");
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
    String found = Files.exists(file) ? new String(Files.readAllBytes(file), US_ASCII) : "";
    if (found.equals(sealed(mark))) {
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
  public void write(String name, byte[] bytes) throws IOException {
    Path next = resolve(name + ".next");
    try (FileChannel out =
        FileChannel.open(
            next, Set.of(CREATE, WRITE, TRUNCATE_EXISTING), permissions("rw-------"))) {
      for (ByteBuffer rest = ByteBuffer.wrap(bytes); rest.hasRemaining(); ) {
        out.write(rest);
      }
      out.force(true);
    }
    Files.move(next, resolve(name), StandardCopyOption.ATOMIC_MOVE);
    sync();
  }

  /** Makes the folder's list of files durable. */
  public void sync() throws IOException {
    try (FileChannel folder = FileChannel.open(path, READ)) {
      folder.force(true);
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
    HELD.remove(path);
  }
}
