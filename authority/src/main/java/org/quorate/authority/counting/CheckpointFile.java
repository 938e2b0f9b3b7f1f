package org.quorate.authority.counting;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;
import org.quorate.authority.counting.CounterFiles.Checkpoint;
import org.quorate.authority.identity.Authority;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Json;
import org.quorate.base.PendingFile;
import org.quorate.base.Require;
import org.quorate.protocol.masking.SumsCipher;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.SignedHead;

/**
 * A counter's checkpoint on disk. It is written and read a piece at a time, so that no second copy
 * of a large count is ever in memory. One thread at a time.
 */
final class CheckpointFile {
  private static final String TITLE = "quorate-sums/5\n";

  /**
   * The most that it reads at once, of which it then holds several copies. A damaged length, or a
   * large file of an earlier format, costs a count from the start and never the process.
   */
  private static final long MAX_BYTES = Math.min(1 << 29, Runtime.getRuntime().maxMemory() / 6);

  private static final byte[] END = {};

  /** {@code plain} if its sums lie on the disk in the clear. */
  record Found(Checkpoint checkpoint, boolean plain) {}

  private record Stored(int authority, byte[] head, byte[] root, Count.Stored count, byte[] voted) {
    private Stored {
      requireNonNull(head);
      requireNonNull(root);
      requireNonNull(count);
      requireNonNull(voted);
    }
  }

  private final Authority self;
  private final Path path;

  /** Of the file as it was last written, or read and found whole. */
  private @Nullable Long checksum;

  CheckpointFile(Authority self, Path path) {
    this.self = self;
    this.path = path;
  }

  void write(Checkpoint checkpoint) throws IOException {
    Count count = checkpoint.ledger().count();
    Stored first =
        new Stored(
            self.number(),
            checkpoint.head().note(),
            checkpoint.root().bytes(),
            count.storeWithoutPieces(),
            checkpoint.ledger().rule().voted().toByteArray());
    try (PendingFile file = PendingFile.openPrivate(path)) {
      PieceWriter out = new PieceWriter(file, chain());
      out.append(TITLE.getBytes(US_ASCII));
      out.add(Json.MAPPER.writeValueAsBytes(first));
      count.storePieces(out::add);
      out.add(END);
      file.commit();
      checksum = out.written.getValue();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private static final class PieceWriter {
    final CRC32C written = new CRC32C();
    private final PendingFile file;
    private final SumsCipher.Chain chain;
    private long size;

    PieceWriter(PendingFile file, SumsCipher.Chain chain) {
      this.file = file;
      this.chain = chain;
    }

    void add(byte[] piece) {
      try {
        append(new ByteWriter().countedBytes(chain.encrypt(piece)).bytes());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    void append(byte[] bytes) throws IOException {
      file.write(size, bytes);
      written.update(bytes);
      size += bytes.length;
    }
  }

  /** Throws IllegalArgumentException unless it is whole and this authority's. */
  Found read() throws IOException {
    try (CheckedInputStream in = open()) {
      long rest = Files.size(path) - TITLE.length();
      Found found =
          switch (new String(in.readNBytes(TITLE.length()), US_ASCII)) {
            case TITLE -> {
              SumsCipher.Chain chain = chain();
              yield new Found(decode(piece(in, chain), () -> piece(in, chain)), false);
            }
            // All in one piece. Format 3 has no counts, and 2 keeps each amendment whole.
            case "quorate-sums/4\n", "quorate-sums/3\n", "quorate-sums/2\n" ->
                new Found(decode(cipher().decrypt(exactly(in, rest)), () -> END), false);
            case "quorate-sums/1\n" -> {
              Hash stated = Hash.of(exactly(in, Hash.SIZE));
              byte[] json = exactly(in, rest - Hash.SIZE);
              Require.that(Merkle.leaf(json).equals(stated), "its checksum is wrong");
              yield new Found(decode(json, () -> END), true);
            }
            default -> throw new IllegalArgumentException("it is not a checkpoint of this version");
          };
      Require.that(in.read() < 0, "it goes on after its end");
      checksum = in.getChecksum().getValue();
      return found;
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** Whether the file has changed or gone since it was written or read. */
  boolean isDamaged() {
    if (checksum == null) {
      return false;
    }
    try (CheckedInputStream in = open()) {
      in.transferTo(OutputStream.nullOutputStream());
      return in.getChecksum().getValue() != checksum;
    } catch (IOException unreadable) {
      return true;
    }
  }

  private CheckedInputStream open() throws IOException {
    return new CheckedInputStream(
        new BufferedInputStream(Files.newInputStream(path)), new CRC32C());
  }

  private static byte[] piece(InputStream in, SumsCipher.Chain chain) {
    try {
      int length = ByteReader.whole(exactly(in, Integer.BYTES), ByteReader::u32);
      return chain.decrypt(exactly(in, length));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] exactly(InputStream in, long length) throws IOException {
    Require.that(length <= MAX_BYTES, "it is too large for this heap");
    byte[] bytes = in.readNBytes((int) length);
    Require.that(bytes.length == length, "it is cut short");
    return bytes;
  }

  private SumsCipher cipher() {
    return new SumsCipher(self.manifest(), self.secrets());
  }

  private SumsCipher.Chain chain() {
    return cipher().chain();
  }

  private Checkpoint decode(byte[] json, Supplier<byte[]> pieces) {
    Stored stored = Json.read(json, Stored.class);
    SignedHead head = self.manifest().policy().verify(stored.head());
    if (stored.authority() != self.number()) {
      throw new IllegalArgumentException("it belongs to authority " + stored.authority());
    }
    CountedPrefix ledger =
        CountedPrefix.restore(
            self, Count.restore(self, stored.count(), pieces), BitSet.valueOf(stored.voted()));
    if (ledger.count().from() != 0
        || ledger.size() < 1
        || ledger.size() > head.size()
        || ledger.rule().ballots() != ledger.count().ballots()) {
      throw new IllegalArgumentException("its parts disagree");
    }
    return new Checkpoint(ledger, Hash.of(stored.root()), head);
  }
}
