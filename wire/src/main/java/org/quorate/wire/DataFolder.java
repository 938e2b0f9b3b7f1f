package org.quorate.wire;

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
