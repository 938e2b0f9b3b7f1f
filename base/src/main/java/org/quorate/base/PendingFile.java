package org.quorate.base;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileTime;
import java.util.Objects;
import java.util.UUID;

/**
 * A file that appears whole and synced, or not at all. It is written under a temporary name, which
 * {@link #close} removes. A secret file is private to its owner from its first byte. {@link
 * Ownership} says who that is.
 */
public final class PendingFile implements AutoCloseable {
  private static final String SUFFIX = ".partial";

  private final Path target;
  private final Path temporary;
  private final FileChannel channel;

  private PendingFile(Path target, Ownership ownership) throws IOException {
    this.target = target;
    temporary = createFolder(folderOf(target)).resolve("." + UUID.randomUUID() + SUFFIX);
    channel = ownership.create(temporary, target);
  }

  public static PendingFile open(Path target) throws IOException {
    return new PendingFile(target, Ownership.PUBLIC);
  }

  public static PendingFile openSecret(Path target) throws IOException {
    return new PendingFile(target, Ownership.SECRET);
  }

  public static PendingFile openPrivate(Path target) throws IOException {
    return new PendingFile(target, Ownership.PRIVATE);
  }

  /** A public file that is written and synced, so that only {@link #commit} is left to do. */
  public static PendingFile stage(Path target, byte[] content) throws IOException {
    PendingFile file = open(target);
    try {
      file.write(0, content);
      file.channel.force(true);
      return file;
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  /** Writes a public file, in place of any that has its name. */
  public static void replace(Path target, byte[] content) throws IOException {
    replace(target, content, Ownership.PUBLIC);
  }

  /** As {@link #replace}, for a file that is soon out of date. A power cut may leave it damaged. */
  public static void replaceUnsynced(Path target, byte[] content) throws IOException {
    try (PendingFile file = open(target)) {
      file.write(0, content);
      Files.move(file.temporary, target, StandardCopyOption.ATOMIC_MOVE);
    }
  }

  /** As {@link #replace}, for a file that only its owner may read. */
  public static void replaceSecret(Path target, byte[] content) throws IOException {
    replace(target, content, Ownership.SECRET);
  }

  /**
   * The same, for a node's or a register's own state, which its folder's owner must be able to use.
   */
  public static void replacePrivate(Path target, byte[] content) throws IOException {
    replace(target, content, Ownership.PRIVATE);
  }

  private static void replace(Path target, byte[] content, Ownership ownership) throws IOException {
    try (PendingFile file = new PendingFile(target, ownership)) {
      file.write(0, content);
      file.commit();
    }
  }

  /** Writes a public file, or fails if a file has that name already. */
  public static void create(Path target, byte[] content) throws IOException {
    try (PendingFile file = open(target)) {
      file.write(0, content);
      file.commitNew();
    }
  }

  /** Syncs a whole file or folder, and gives it another name, in place of any file that has it. */
  public static void rename(Path file, Path target) throws IOException {
    sync(file);
    Files.move(file, target, StandardCopyOption.ATOMIC_MOVE);
    syncFolder(folderOf(target));
  }

  /**
   * Creates a folder and those above it, so that they outlast a power cut. They are public unless a
   * mode is given.
   */
  public static Path createFolder(Path folder, FileAttribute<?>... modes) throws IOException {
    if (!Files.isDirectory(folder)) {
      Path parent = createFolder(folderOf(folder), modes);
      Files.createDirectories(folder, modes);
      (modes.length == 0 ? Ownership.PUBLIC : Ownership.PRIVATE).settleNewFolder(folder);
      syncFolder(parent);
    }
    return folder;
  }

  /** Deletes a file, if there is one, so that a power cut does not bring it back. */
  public static void delete(Path file) throws IOException {
    if (Files.deleteIfExists(file)) {
      syncFolder(folderOf(file));
    }
  }

  /** Makes durable what another writer has left at this path, and below it. */
  public static void syncAll(Path path) throws IOException {
    if (Files.isDirectory(path)) {
      try (DirectoryStream<Path> inside = Files.newDirectoryStream(path)) {
        for (Path each : inside) {
          syncAll(each);
        }
      }
    }
    sync(path);
  }

  /** Makes a folder's list of files durable. */
  public static void syncFolder(Path folder) throws IOException {
    sync(folder);
  }

  private static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Deletes what killed writers left in a folder. Nobody else may be writing there. */
  public static void sweep(Path folder) throws IOException {
    try (DirectoryStream<Path> left = Files.newDirectoryStream(folder, ".*" + SUFFIX)) {
      for (Path file : left) {
        Files.deleteIfExists(file);
      }
    }
  }

  /** Whether this is the temporary name of a file that is being written. */
  public static boolean isUnfinished(Path file) {
    return file.toString().endsWith(SUFFIX);
  }

  private static Path folderOf(Path file) {
    return Objects.requireNonNull(file.toAbsolutePath().getParent());
  }

  /** The file's birth time, which it keeps under its name and no copy of it has. */
  public FileTime born() throws IOException {
    return Files.readAttributes(temporary, BasicFileAttributes.class).creationTime();
  }

  /** Writes at a position. Threads may write different parts at once. */
  public void write(long position, byte[] bytes) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    while (buffer.hasRemaining()) {
      channel.write(buffer, position + buffer.position());
    }
  }

  /** Gives the file its name, in place of any file that has it. */
  public void commit() throws IOException {
    channel.force(true);
    Files.move(temporary, target, StandardCopyOption.ATOMIC_MOVE);
    syncFolder(folderOf(target));
  }

  /** Gives the file its name, or fails if a file has that name already. */
  public void commitNew() throws IOException {
    channel.force(true);
    Files.move(temporary, target);
    syncFolder(folderOf(target));
  }

  @Override
  public void close() throws IOException {
    channel.close();
    Files.deleteIfExists(temporary);
  }
}
