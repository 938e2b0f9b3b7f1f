package org.quorate.base;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A real folder. The caller holds the lock that keeps other processes out of it. */
public final class FolderDisk implements Disk {
  private final Path folder;

  public FolderDisk(Path folder) throws IOException {
    this.folder = PendingFile.createFolder(folder.toAbsolutePath());
    PendingFile.sweep(this.folder);
  }

  @Override
  public File open(String name) {
    Path path = folder.resolve(name);
    try {
      FileChannel channel = FileChannel.open(path, CREATE, READ, WRITE);
      PendingFile.syncFolder(folder);
      return new ChannelFile(path, channel, channel.size());
    } catch (IOException e) {
      throw failure("open", path, e);
    }
  }

  @Override
  public void replace(String name, byte[] contents) {
    try {
      PendingFile.replace(folder.resolve(name), contents);
    } catch (IOException e) {
      throw failure("replace", folder.resolve(name), e);
    }
  }

  /** Reads a whole file, as {@link File#readWhatIsLeft} does. */
  public static byte[] readWhatIsLeft(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      int size = Math.toIntExact(channel.size());
      return new ChannelFile(path, channel, size).readWhatIsLeft(0, size);
    }
  }

  private static UncheckedIOException failure(String verb, Path path, IOException cause) {
    return new UncheckedIOException("cannot " + verb + " " + path + ": " + cause, cause);
  }

  private static final class ChannelFile implements File {
    private final Path path;
    private final FileChannel channel;
    private volatile long size;

    ChannelFile(Path path, FileChannel channel, long size) {
      this.path = path;
      this.channel = channel;
      this.size = size;
    }

    @Override
    public long size() {
      return size;
    }

    @Override
    public byte[] read(long offset, int length) {
      byte[] bytes = new byte[length];
      try {
        for (ByteBuffer buffer = ByteBuffer.wrap(bytes); buffer.hasRemaining(); ) {
          if (channel.read(buffer, offset + buffer.position()) < 0) {
            throw new EOFException("the file has shrunk");
          }
        }
      } catch (IOException e) {
        throw failure("read", path, e);
      }
      return bytes;
    }

    @Override
    public void append(byte[] bytes) {
      try {
        long end = size;
        for (ByteBuffer buffer = ByteBuffer.wrap(bytes); buffer.hasRemaining(); ) {
          end += channel.write(buffer, end);
        }
        // Only now, so that a reader never meets half of an append.
        size = end;
      } catch (IOException e) {
        throw failure("write", path, e);
      }
    }

    @Override
    public void truncate(long newSize) {
      try {
        channel.truncate(newSize);
        size = newSize;
      } catch (IOException e) {
        throw failure("truncate", path, e);
      }
    }

    @Override
    public void sync() {
      try {
        channel.force(false);
      } catch (IOException e) {
        throw failure("sync", path, e);
      }
    }

    @Override
    public void close() {
      try {
        channel.close();
      } catch (IOException e) {
        throw failure("close", path, e);
      }
    }
  }
}
