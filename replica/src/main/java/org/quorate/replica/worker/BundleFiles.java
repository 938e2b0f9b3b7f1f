package org.quorate.replica.worker;

import java.io.DataInputStream;
import java.io.File;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.quorate.base.Checksum;
import org.quorate.base.FolderDisk;
import org.quorate.base.PendingFile;
import org.quorate.tlog.EntryBundle;
import org.quorate.tlog.SignedHead;
import org.quorate.tlog.Tile;

/**
 * A worker's full entry bundles, as the public record lays them out, and the last certified head
 * that it knew. Thread-safe.
 */
public final class BundleFiles {
  private static final String CHECKPOINT = "checkpoint";

  private record Known(int length, int checksum) {}

  private final Path folder;

  /**
   * Of the bundles that were checked against the tree in this run. A CRC costs a twentieth of that.
   */
  private final Map<Long, Known> known = new ConcurrentHashMap<>();

  public BundleFiles(Path workerFolder) throws IOException {
    folder = PendingFile.createFolder(workerFolder.resolve("record"));
  }

  /** Deletes what killed runs left half written. Call it before the first write. */
  void sweep() throws IOException {
    try (Stream<Path> all = Files.find(folder, Integer.MAX_VALUE, (_, is) -> is.isDirectory())) {
      for (Path inside : all.toList()) {
        PendingFile.sweep(inside);
      }
    }
  }

  private Path path(long bundle) {
    return folder.resolve(new Tile(Tile.ENTRIES, bundle, Tile.WIDTH).path());
  }

  /** Tells, without reading it, whether a file has the length that was last written or checked. */
  boolean seemsWhole(long bundle) {
    Known good = known.get(bundle);
    return good != null && good.length() == path(bundle).toFile().length();
  }

  /** The file's bytes, unchecked; none if it is absent. */
  byte[] read(long bundle) {
    return read(path(bundle), EntryBundle.MAX_BYTES);
  }

  /** One entry, unchecked, found by the lengths before it. No bytes if it cannot be read. */
  byte[] readEntry(long position) {
    try (FileChannel file = FileChannel.open(path(position / Tile.WIDTH))) {
      DataInputStream in = new DataInputStream(Channels.newInputStream(file));
      long offset = 0;
      for (long before = position % Tile.WIDTH; before > 0; before--) {
        offset += Short.BYTES + (long) in.readUnsignedShort();
        file.position(offset);
      }
      return in.readNBytes(in.readUnsignedShort());
    } catch (IOException absentOrDamaged) {
      return new byte[0];
    }
  }

  private static byte[] read(Path file, int maxBytes) {
    try {
      return Files.size(file) <= maxBytes ? FolderDisk.readWhatIsLeft(file) : new byte[0];
    } catch (IOException absent) {
      return new byte[0];
    }
  }

  /** Tells whether these are the bytes that were last written or {@link #checked}. */
  boolean isKnownGood(long bundle, byte[] bytes) {
    return new Known(bytes.length, Checksum.of(bytes)).equals(known.get(bundle));
  }

  void checked(long bundle, byte[] bytes) {
    known.put(bundle, new Known(bytes.length, Checksum.of(bytes)));
  }

  /** Takes a bundle that has been checked, and returns once it is durable. */
  public void write(long bundle, byte[] bytes) throws IOException {
    PendingFile.replace(path(bundle), bytes);
    checked(bundle, bytes);
  }

  long freeBytes() {
    return folder.toFile().getUsableSpace();
  }

  void delete(long bundle) throws IOException {
    known.remove(bundle);
    Files.deleteIfExists(path(bundle));
  }

  /** The bundles that have a file, in order. */
  List<Long> list() {
    List<Long> bundles = new ArrayList<>();
    // Names alone, since files come and go meanwhile.
    Deque<File> left = new ArrayDeque<>(List.of(folder.resolve("tile/entries").toFile()));
    for (File next; (next = left.poll()) != null; ) {
      if (next.getName().matches("[0-9]{3}")) {
        bundles.add(Tile.parse(folder.relativize(next.toPath()).toString()).index());
      } else if (next.getName().matches("entries|x[0-9]{3}")) {
        left.addAll(List.of(Objects.requireNonNullElse(next.listFiles(), new File[0])));
      }
    }
    return bundles.stream().sorted().toList();
  }

  byte[] readHead() {
    return read(folder.resolve(CHECKPOINT), SignedHead.MAX_BYTES);
  }

  public void writeHead(SignedHead head) throws IOException {
    PendingFile.replace(folder.resolve(CHECKPOINT), head.note());
  }
}
