package org.quorate.lab.independent;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** What the scenarios do to files. */
final class Disks {
  private Disks() {}

  static void copy(Path from, Path to) throws IOException {
    for (Path path : walk(from)) {
      Files.copy(path, to.resolve(from.relativize(path)), COPY_ATTRIBUTES);
    }
  }

  static void delete(Path dir) throws IOException {
    for (Path path : walk(dir).reversed()) {
      Files.delete(path);
    }
  }

  /** Flips one bit in every file of a folder, within the given part of each. Returns how many. */
  static int flipInEachFile(Path dir, int part, int parts, RandomGenerator random)
      throws IOException {
    int flipped = 0;
    for (Path file : walk(dir)) {
      try {
        long share = Files.isRegularFile(file) ? Files.size(file) / parts : 0;
        if (share > 0) {
          flip(file, part * share + random.nextLong(share), random);
          flipped++;
        }
      } catch (NoSuchFileException _) {
        // The running node has replaced it.
      }
    }
    return flipped;
  }

  /** Changes the file in place, as a failing disk does. */
  static void flip(Path file, long offset, RandomGenerator random) throws IOException {
    try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      ByteBuffer one = ByteBuffer.allocate(1);
      if (channel.read(one, offset) == 1) {
        channel.write(one.put(0, (byte) (one.get(0) ^ (1 << random.nextInt(8)))).flip(), offset);
      }
    }
  }

  /** Changes the file in place. It does not make it longer. */
  static void overwrite(Path file, long offset, byte[] bytes) throws IOException {
    try (FileChannel channel = FileChannel.open(file, WRITE)) {
      int length = Math.clamp(channel.size() - offset, 0, bytes.length);
      channel.write(ByteBuffer.wrap(bytes, 0, length), offset);
    }
  }

  /** Parents come first. A file that vanishes meanwhile is no error. */
  static List<Path> walk(Path path) {
    List<Path> all = new ArrayList<>(List.of(path));
    File[] children = Files.isSymbolicLink(path) ? null : path.toFile().listFiles();
    if (children != null) {
      Arrays.stream(children).sorted().forEach(child -> all.addAll(walk(child.toPath())));
    }
    return all;
  }
}
