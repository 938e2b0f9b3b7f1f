package org.quorate.replica.whole;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Real files, with a note of the writes that no sync has followed. Names are durable at once. */
final class SimFiles {
  /** What a write replaced, and how long the file was before it. */
  private record Undo(long position, byte[] bytes, long size) {}

  /** Told of a file after each write and before each sync, which is when a crash does most harm. */
  Consumer<Path> onStep = _ -> {};

  /** How long a sync of a file or folder takes. */
  ToLongFunction<Path> syncMs = _ -> 0;

  private final Map<FileChannel, Path> pending = new WeakHashMap<>();
  private final Map<FileChannel, Path> paths = new WeakHashMap<>();
  private final Map<Path, List<Undo>> unsynced = new HashMap<>();

  FileChannel opened(Path file, FileChannel channel) {
    paths.put(channel, file);
    return channel;
  }

  /** For a file that gets its name only once it is synced, so that no crash can tear it. */
  FileChannel openedPending(Path file, FileChannel channel) {
    pending.put(channel, file);
    return channel;
  }

  long syncMs(FileChannel channel) {
    Path file = paths.getOrDefault(channel, pending.get(channel));
    return file == null ? 0 : syncMs.applyAsLong(file);
  }

  int write(FileChannel channel, ByteBuffer bytes, long position) throws IOException {
    Path file = paths.get(channel);
    if (file == null) {
      return channel.write(bytes, position);
    }
    long size = channel.size();
    byte[] old = new byte[Math.clamp(size - position, 0, bytes.remaining())];
    if (old.length > 0) {
      System.arraycopy(Files.readAllBytes(file), (int) position, old, 0, old.length);
    }
    unsynced.computeIfAbsent(file, _ -> new ArrayList<>()).add(new Undo(position, old, size));
    int written = channel.write(bytes, position);
    onStep.accept(file);
    return written;
  }

  void sync(FileChannel channel) {
    Path file = paths.get(channel);
    if (file != null) {
      onStep.accept(file);
      unsynced.remove(file);
    }
  }

  /** Copies a folder as a crash leaves it. Its stamp is left out, since this is no backup. */
  void survive(Path from, Path to, boolean losePower) throws IOException {
    try (Stream<Path> all = Files.walk(from)) {
      for (Path file : all.filter(one -> !one.endsWith("stamp")).toList()) {
        Path copy = Files.copy(file, to.resolve(from.relativize(file)));
        List<Undo> writes = unsynced.getOrDefault(file, List.of());
        if (!losePower) {
          unsynced.put(copy, new ArrayList<>(writes));
          continue;
        }
        for (Undo write : writes.reversed()) {
          try (FileChannel channel = FileChannel.open(copy, StandardOpenOption.WRITE)) {
            channel.write(ByteBuffer.wrap(write.bytes()), write.position());
            channel.truncate(write.size());
          }
        }
      }
    }
  }
}
