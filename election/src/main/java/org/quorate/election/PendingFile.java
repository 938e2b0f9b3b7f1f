package org.quorate.election;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;

/**
 * A file that appears whole and synced, or not at all. It is written under a temporary name, which
 * {@link #close} removes. A secret file is private to its owner from its first byte.
 */
public final class PendingFile implements AutoCloseable {
  private final Path target;
  private final Path folder;
  private final Path temporary;
  private final FileChannel channel;

  private PendingFile(Path target, String mode) throws IOException {
    this.target = target;
    folder = Objects.requireNonNull(target.toAbsolutePath().getParent());
    if (!Files.isDirectory(folder)) {
      Files.createDirectories(folder);
    }
    temporary = folder.resolve("." + UUID.randomUUID() + ".partial");
    channel =
        FileChannel.open(
            temporary,
            Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(mode)));
  }

  public static PendingFile open(Path target) throws IOException {
    return new PendingFile(target, "rw-r--r--");
  }

  public static PendingFile openSecret(Path target) throws IOException {
    return new PendingFile(target, "rw-------");
  }

  /** Writes a small public file, in place of any that has its name. */
  public static void replace(Path target, byte[] content) throws IOException {
    try (PendingFile file = open(target)) {
      file.write(0, content);
      file.commit();
    }
  }

  /** Writes at a position. Threads may write different parts at once. */
  public void write(long position, byte[] bytes) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    while (buffer.hasRemaining()) {
      channel.write(buffer, position + buffer.position());
    }
  }

  /** A stream from the file's start. Flush it before committing, and do not close it. */
  public OutputStream stream() {
    return Channels.newOutputStream(channel);
  }

  /** Gives the file its name, in place of any file that has it. */
  public void commit() throws IOException {
    commit(StandardCopyOption.ATOMIC_MOVE);
  }

  private void commit(StandardCopyOption... options) throws IOException {
    channel.force(true);
    Files.move(temporary, target, options);
    try (FileChannel parent = FileChannel.open(folder)) {
      parent.force(true);
    }
  }

  /** Gives the file its name, or fails if a file has that name already. */
  public void commitNew() throws IOException {
    commit(new StandardCopyOption[0]);
  }

  @Override
  public void close() throws IOException {
    channel.close();
    Files.deleteIfExists(temporary);
  }
}
