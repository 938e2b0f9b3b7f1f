package org.quorate.boardclient.reading;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Require;
import org.quorate.tlog.EntryBundle;

/**
 * Entries that replicas have committed beyond the last head that any of them saved. A replica whose
 * disk is lost may have given receipts for them. Nothing signs their order, so whoever takes them
 * checks each.
 *
 * @param start the position of the first
 */
public record Tail(long start, List<byte[]> entries) {
  /** The file in a copy of the record. */
  public static final String FILE = "tail";

  /** Of entries. A worker saves a head several times a second, so a tail is far shorter. */
  public static final int MAX_BYTES = 32 << 20;

  private static final byte[] MAGIC = "quorate/tail/1\n".getBytes(US_ASCII);

  /** The copy's tail from a position on. It is empty if the copy has none that reaches there. */
  public static List<byte[]> in(PublicRecord copy, long position) throws IOException {
    RecordSource source = copy.sources().getFirst();
    Tail tail;
    try {
      tail = decode(source.read(FILE, 2 * MAX_BYTES));
    } catch (NoSuchFileException none) {
      return List.of();
    } catch (AccessDeniedException e) {
      if (copy.localFolder().isPresent()) {
        throw e;
      }
      // Some hosts say this of a missing file. A restore asks the replicas for what it lacks.
      return List.of();
    } catch (IllegalArgumentException e) {
      throw new IOException(
          "the file `tail` in %s is damaged. Delete it, and run `quorate mirror --replicas --saved` again."
              .formatted(source),
          e);
    }
    return position < tail.start
        ? List.of()
        : tail.entries.stream().skip(position - tail.start).toList();
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter().raw(MAGIC).u64(start);
    return out.countedList(entries, (entry, to) -> to.countedBytes(entry)).bytes();
  }

  /** Decodes untrusted bytes, or throws {@link IllegalArgumentException}. */
  public static Tail decode(byte[] bytes) {
    return ByteReader.whole(
        bytes,
        in -> {
          Require.that(Arrays.equals(in.raw(MAGIC.length), MAGIC), "not a tail of a known version");
          return new Tail(
              in.u64(),
              in.countedList(MAX_BYTES, from -> from.countedBytes(EntryBundle.MAX_ENTRY_BYTES)));
        });
  }
}
