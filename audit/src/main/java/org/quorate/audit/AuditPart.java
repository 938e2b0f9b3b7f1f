package org.quorate.audit;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Require;
import org.quorate.boardclient.reading.CertifiedLog;
import org.quorate.boardclient.reading.CountRoom;
import org.quorate.election.SmallFile;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.escrow.sums.CountSize;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Sha256;
import org.quorate.tlog.Tile;
import org.quorate.tlog.TreeHead;

/**
 * One of the even ranges into which an auditor has cut a log, with its ballots verified. Its file
 * is her own note of that work, and proves nothing to anybody else.
 */
public final class AuditPart {
  /** The most parts of one audit. */
  public static final int MOST = 10_000;

  private static final byte[] MAGIC = "quorate/audit-part/1\n".getBytes(US_ASCII);
  private static final int MAX_FILE_BYTES = 1 << 30;

  /** Part {@code number} of {@code count}, from 1. Each is of whole bundles, and may be empty. */
  public record Which(int number, int count) {
    public Which {
      Require.that(
          number >= 1 && number <= count && count <= MOST,
          "a part is K/N, with K from 1 to N, and N at most " + MOST);
    }

    long from(long size) {
      return cut(number - 1, size);
    }

    long to(long size) {
      return cut(number, size);
    }

    private long cut(int parts, long size) {
      return Math.min(size, Math.ceilDiv(size, Tile.WIDTH) * parts / count * Tile.WIDTH);
    }

    @Override
    public String toString() {
      return number + "/" + count;
    }
  }

  private final Manifest manifest;
  private final TreeHead head;
  private final Which which;
  private final CheckedRange range;

  AuditPart(Manifest manifest, TreeHead head, Which which, CheckedRange range) {
    this.manifest = manifest;
    this.head = head;
    this.which = which;
    this.range = range;
  }

  /** Throws unless this election's parts fit in their files, and in this heap. */
  static void requireRoom(Manifest manifest) {
    CountSize size = CountSize.of(manifest.parameters());
    Require.that(
        size.sums() + size.openings() + (long) Integer.BYTES * manifest.parameters().members()
            < MAX_FILE_BYTES,
        "this election's sums are too large for a part's file. Audit it whole.");
    CountRoom.AUDIT_IN_PARTS.require(manifest.definition());
  }

  /** What it covers, for a terminal. */
  public String text() {
    return String.format(
        Locale.ROOT,
        "Part %s of a log of %d entries: its %,d ballots are valid. Only the merge gives a verdict.",
        which,
        head.size(),
        range.members().length);
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter().raw(MAGIC).raw(manifest.id());
    range.write(out.u64(head.size()).raw(head.root().bytes()).u16(which.number).u16(which.count));
    return out.raw(Sha256.of(out.bytes())).bytes();
  }

  public static AuditPart decode(Manifest manifest, byte[] file) {
    int end = file.length - Hash.SIZE;
    Require.that(
        end >= MAGIC.length && Arrays.equals(file, 0, MAGIC.length, MAGIC, 0, MAGIC.length),
        "it is not a file that `quorate audit --part` of this release writes");
    Require.that(
        Hash.of(Sha256.of(Arrays.copyOf(file, end))).equals(Hash.read(file, end)),
        "it is damaged or cut short");
    return ByteReader.whole(
        Arrays.copyOfRange(file, MAGIC.length, end),
        in -> {
          Require.that(Arrays.equals(in.bytes32(), manifest.id()), "it is of another election");
          long size = in.u64();
          TreeHead head = new TreeHead(size, Hash.of(in.bytes32()));
          Which which = new Which(in.u16(), in.u16());
          CheckedRange range = CheckedRange.read(in, manifest, which.from(size), which.to(size));
          return new AuditPart(manifest, head, which, range);
        });
  }

  /**
   * The ranges of these files, in the log's order. One of them has the sums of all, since each
   * part's can be as large as the whole log's.
   *
   * @throws IllegalArgumentException unless they are all the parts, each once, of one head that the
   *     log extends. That says nothing about the record
   */
  static List<CheckedRange> rangesOf(List<Path> files, Manifest manifest, CertifiedLog log)
      throws IOException {
    SortedMap<Integer, CheckedRange> byNumber = new TreeMap<>();
    AuditPart first = null;
    for (Path file : files) {
      try {
        AuditPart part = decode(manifest, SmallFile.read(file, MAX_FILE_BYTES));
        first = first == null ? part : first;
        part.requireOf(log, first);
        CheckedRange range =
            byNumber.isEmpty() ? part.range : part.range.leavingSumsTo(first.range, manifest);
        Require.that(
            byNumber.put(part.which.number, range) == null,
            "part " + part.which + " is given twice");
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException("cannot merge " + file + ": " + e.getMessage(), e);
      }
    }
    for (int number = 1; first != null && number <= first.which.count; number++) {
      Require.that(
          byNumber.containsKey(number),
          "cannot merge without part " + new Which(number, first.which.count));
    }
    return List.copyOf(byNumber.values());
  }

  private void requireOf(CertifiedLog log, AuditPart first) throws IOException {
    Require.that(
        head.size() <= log.size(),
        "it is of %d entries, and the record has only %d".formatted(head.size(), log.size()));
    Require.that(
        log.root(head.size()).equals(head.root()),
        "it is of another log than the record's. Compare the two sources with `quorate monitor`");
    Require.that(
        which.count == first.which.count && head.size() == first.head.size(),
        "it is part %s of %d entries, and the first is part %s of %d. Give each the same N and --size"
            .formatted(which, head.size(), first.which, first.head.size()));
  }
}
