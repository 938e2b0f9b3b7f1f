package org.quorate.base;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A real folder. The caller holds the lock that keeps other processes out of it. */
public final class FolderDisk implements Disk {
  private static final Logger LOG = LoggerFactory.getLogger(FolderDisk.class);
  private static final int COPY_BYTES = 1 << 20;

  private final Path folder;
  private final Object folderKey;
  private final DiskWatch watch;
  private final List<ChannelFile> opened = new CopyOnWriteArrayList<>();

  public FolderDisk(Path folder) throws IOException {
    this(folder, new DiskWatch());
  }

  /** Tells the watch how long each sync of a file takes. */
  public FolderDisk(Path folder, DiskWatch watch) throws IOException {
    this.watch = watch;
    this.folder = PendingFile.createFolder(folder.toAbsolutePath());
    PendingFile.sweep(this.folder);
    folderKey = keyOf(this.folder);
  }

  @Override
  public File open(String name) {
    Path path = folder.resolve(name);
    try {
      FileChannel channel = Ownership.PUBLIC.open(path);
      PendingFile.syncFolder(folder);
      ChannelFile file = new ChannelFile(path, channel, channel.size(), watch);
      opened.removeIf(old -> old.closed);
      opened.add(file);
      return file;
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

  @Override
  public void together(Runnable one, Runnable other) {
    try {
      watch.together(one::run, other::run);
    } catch (IOException e) {
      throw failure("sync", folder, e);
    }
  }

  @Override
  public void restoreNames() {
    for (ChannelFile file : opened) {
      if (file.isAstray()) {
        // Another folder in this one's place is an operator's doing, and must not be overwritten.
        if (!keyOf(folder).equals(folderKey)) {
          throw failure("write", folder, new IOException("the folder was moved or deleted"));
        }
        file.restoreName();
      }
    }
  }

  /** What tells the file that a path leads to from any other. */
  public static Object keyOf(Path path) {
    try {
      return Optional.ofNullable(Files.readAttributes(path, BasicFileAttributes.class).fileKey());
    } catch (IOException absent) {
      return "absent";
    }
  }

  /** Reads a whole file, as {@link File#readWhatIsLeft} does. */
  public static byte[] readWhatIsLeft(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      int size = Math.toIntExact(channel.size());
      return new ChannelFile(path, channel, size, new DiskWatch()).readWhatIsLeft(0, size);
    }
  }

  /** Replaces a file of any size by a copy of what can be read of it. */
  public static void moveToSoundBlocks(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      new ChannelFile(path, channel, channel.size(), new DiskWatch()).replaceByCopy();
    }
  }

  private static UncheckedIOException failure(String verb, Path path, IOException cause) {
    return new UncheckedIOException("cannot " + verb + " " + path + ": " + cause, cause);
  }

  private static final class ChannelFile implements File {
    private final Path path;
    private final DiskWatch watch;

    /** Earlier channels stay open too, since a reader may be using one. */
    private final List<FileChannel> channels = new ArrayList<>();

    private volatile FileChannel channel;
    private volatile Object key;
    private volatile boolean closed;
    private volatile long size;

    ChannelFile(Path path, FileChannel channel, long size, DiskWatch watch) {
      this.watch = watch;
      this.path = path;
      this.channel = channel;
      this.size = size;
      key = keyOf(path);
      channels.add(channel);
    }

    boolean isAstray() {
      return !closed && !keyOf(path).equals(key);
    }

    void replaceByCopy() throws IOException {
      try (PendingFile copy = PendingFile.open(path)) {
        for (long at = 0; at < size; at += COPY_BYTES) {
          copy.write(at, readWhatIsLeft(at, (int) Math.min(COPY_BYTES, size - at)));
        }
        copy.commit();
      }
    }

    synchronized void restoreName() {
      if (!isAstray()) {
        return;
      }
      LOG.warn("{} was deleted or replaced, and is written again", path);
      try {
        replaceByCopy();
        channel = FileChannel.open(path, READ, WRITE);
        channels.add(channel);
        key = keyOf(path);
      } catch (IOException e) {
        throw failure("write", path, e);
      }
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
    public synchronized void append(byte[] bytes) {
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
    public synchronized void truncate(long newSize) {
      try {
        channel.truncate(newSize);
        size = newSize;
      } catch (IOException e) {
        throw failure("truncate", path, e);
      }
    }

    @Override
    public synchronized void sync() {
      try {
        long began = System.nanoTime();
        channel.force(false);
        watch.synced(System.nanoTime() - began);
      } catch (IOException e) {
        throw failure("sync", path, e);
      }
    }

    @Override
    public synchronized void close() {
      closed = true;
      try {
        for (FileChannel each : channels) {
          each.close();
        }
      } catch (IOException e) {
        throw failure("close", path, e);
      }
    }
  }
}
