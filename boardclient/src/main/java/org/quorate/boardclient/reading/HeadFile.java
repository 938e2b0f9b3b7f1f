package org.quorate.boardclient.reading;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.FolderDisk;
import org.quorate.base.InPlace;
import org.quorate.base.Ownership;
import org.quorate.base.PendingFile;
import org.quorate.tlog.Policy;
import org.quorate.tlog.SignedHead;

/**
 * The highest certified head that a node has saved. Saves overwrite two slots in turn, so each
 * costs one sync and no rename, and a torn one leaves the head before it. A head's signatures are
 * its checksum. Thread-safe.
 */
public final class HeadFile {
  private static final byte[] MAGIC = "quorate/head/1\n".getBytes(US_ASCII);
  private static final int SLOT_BYTES = SignedHead.MAX_BYTES + 4096;

  private final Path file;
  private volatile @Nullable SignedHead highest;
  private int nextSlot;
  private final boolean written;

  /** Reads the file, and creates it if it is absent. */
  public HeadFile(Path folder, String name, Policy policy) throws IOException {
    file = folder.resolve(name);
    Ownership.PUBLIC.open(file).close();
    PendingFile.syncFolder(folder);
    written = Files.size(file) > 0;
    try (InputStream in = new ByteArrayInputStream(read(file))) {
      for (int slot = 0; slot < 2; slot++) {
        SignedHead head = decode(in.readNBytes(SLOT_BYTES), policy);
        if (head != null && isHigher(head)) {
          highest = head;
          nextSlot = 1 - slot;
        }
      }
    }
  }

  /** A file with a bad sector is moved to sound ones, since its slots are written in place. */
  private static byte[] read(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      // Its last writer may have been killed before the sync.
      channel.force(false);
      return Channels.newInputStream(channel).readNBytes(2 * SLOT_BYTES);
    } catch (IOException badSector) {
      byte[] left = FolderDisk.readWhatIsLeft(file);
      PendingFile.replace(file, left);
      return left;
    }
  }

  private static @Nullable SignedHead decode(byte[] slot, Policy policy) {
    try {
      ByteReader in = new ByteReader("saved head", slot);
      return Arrays.equals(in.raw(MAGIC.length), MAGIC) ? policy.verify(in.raw(in.u32())) : null;
    } catch (IllegalArgumentException emptyOrTorn) {
      return null;
    }
  }

  public Optional<SignedHead> highest() {
    return Optional.ofNullable(highest);
  }

  /** Whether the file once held a head that cannot be read, and none has been saved since. */
  public boolean isDamaged() {
    return written && highest == null;
  }

  public boolean isHigher(SignedHead head) {
    SignedHead saved = highest;
    return saved == null || head.size() > saved.size();
  }

  /** Returns once this head, or a higher one, is on stable storage. */
  public synchronized void raise(SignedHead head) throws IOException {
    if (!isHigher(head)) {
      return;
    }
    if (Files.exists(file)) {
      InPlace.change(
          file,
          channel -> {
            InPlace.write(channel, (long) nextSlot * SLOT_BYTES, encode(head));
            channel.force(false);
          });
      nextSlot = 1 - nextSlot;
    } else {
      rewrite(head);
    }
    highest = head;
  }

  /** Writes the file again from memory, unless it still holds the highest head. */
  public synchronized void scrub() throws IOException {
    SignedHead saved = highest;
    if (saved != null && !lastSlotHolds(encode(saved))) {
      rewrite(saved);
    }
  }

  private boolean lastSlotHolds(byte[] bytes) {
    try (FileChannel channel = FileChannel.open(file)) {
      channel.position((1L - nextSlot) * SLOT_BYTES);
      return Arrays.equals(bytes, Channels.newInputStream(channel).readNBytes(bytes.length));
    } catch (IOException unreadable) {
      return false;
    }
  }

  private void rewrite(SignedHead head) throws IOException {
    PendingFile.replace(file, encode(head));
    nextSlot = 1;
  }

  private static byte[] encode(SignedHead head) {
    byte[] note = head.note();
    return new ByteWriter().raw(MAGIC).u32(note.length).raw(note).bytes();
  }
}
