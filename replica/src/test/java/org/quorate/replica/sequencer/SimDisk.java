package org.quorate.replica.sequencer;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.quorate.base.Disk;

/** A disk in memory that can fail around any write, and that loses what was not synced. */
final class SimDisk implements Disk {
  private final Map<String, MemoryFile> files = new TreeMap<>();
  private int stepsToFailure = -1;
  long bytesWritten;
  int syncs;

  /** Fails at one of the coming points, of which each write or sync has two: before and after. */
  void failAfter(int steps) {
    stepsToFailure = steps;
  }

  boolean isSynced(String name) {
    MemoryFile file = files.get(name);
    return file.synced == file.size;
  }

  /** Returns a test of whether some bytes are in the part of a file that is durable by now. */
  Predicate<byte[]> durableNow(String name) {
    MemoryFile file = files.get(name);
    int synced = file.synced;
    return wanted -> {
      for (int at = synced - wanted.length; at >= 0; at--) {
        if (file.bytes[at] == wanted[0]
            && Arrays.equals(file.bytes, at, at + wanted.length, wanted, 0, wanted.length)) {
          return true;
        }
      }
      return false;
    };
  }

  /** Keeps what was synced, and of the rest a prefix that may have a hole in it. */
  void losePower(Random random) {
    for (MemoryFile file : files.values()) {
      file.size = file.synced + random.nextInt(file.size - file.synced + 1);
      if (file.size > file.synced && random.nextBoolean()) {
        int from = random.nextInt(file.synced, file.size);
        Arrays.fill(file.bytes, from, Math.min(file.size, from + 64), (byte) 0);
      }
      file.synced = file.size;
    }
  }

  /** Flips one bit anywhere in one file. */
  void corrupt(Random random) {
    List<MemoryFile> filled = files.values().stream().filter(file -> file.size > 0).toList();
    if (!filled.isEmpty()) {
      MemoryFile file = filled.get(random.nextInt(filled.size()));
      file.bytes[random.nextInt(file.size)] ^= (byte) (1 << random.nextInt(8));
    }
  }

  SimDisk copy() {
    SimDisk copy = new SimDisk();
    files.forEach((name, file) -> copy.replace(name, file.read(0, file.size)));
    return copy;
  }

  @Override
  public File open(String name) {
    return files.computeIfAbsent(name, _ -> new MemoryFile(new byte[0]));
  }

  @Override
  public void replace(String name, byte[] contents) {
    write(() -> files.put(name, new MemoryFile(contents.clone())));
  }

  private void write(Runnable change) {
    step();
    change.run();
    step();
  }

  private void step() {
    if (stepsToFailure >= 0 && stepsToFailure-- == 0) {
      throw new Failure();
    }
  }

  /** The failure that was asked for. */
  static final class Failure extends UncheckedIOException {
    Failure() {
      super(new IOException("simulated disk failure"));
    }
  }

  private final class MemoryFile implements File {
    private byte[] bytes;
    private int size;
    private int synced;

    MemoryFile(byte[] contents) {
      bytes = contents;
      size = contents.length;
      synced = size;
    }

    @Override
    public long size() {
      return size;
    }

    @Override
    public byte[] read(long offset, int length) {
      if (offset + length > size) {
        throw new AssertionError("read past the end of a file");
      }
      return Arrays.copyOfRange(bytes, (int) offset, (int) offset + length);
    }

    @Override
    public void append(byte[] more) {
      write(
          () -> {
            if (size + more.length > bytes.length) {
              bytes = Arrays.copyOf(bytes, 2 * (size + more.length));
            }
            System.arraycopy(more, 0, bytes, size, more.length);
            size += more.length;
            bytesWritten += more.length;
          });
    }

    @Override
    public void truncate(long newSize) {
      write(
          () -> {
            size = (int) newSize;
            synced = Math.min(synced, size);
          });
    }

    @Override
    public void sync() {
      syncs++;
      write(() -> synced = size);
    }

    @Override
    public void close() {}
  }
}
