package org.quorate.tlog;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.quorate.base.Malformed;

/** A c2sp.org/tlog-proof: an entry's position and its path to a certified head. */
public record Receipt(long index, List<Hash> path, SignedHead head) {
  /** The header, the index and a path of 63 hashes fit in this many bytes. */
  private static final int MAX_PATH_BYTES = 4096;

  /** The longest receipt that is read. */
  public static final int MAX_BYTES = MAX_PATH_BYTES + SignedHead.MAX_BYTES;

  private static final String HEADER = "c2sp.org/tlog-proof@v1";

  public Receipt {
    path = List.copyOf(path);
  }

  /** The receipt as text, with no {@code extra} line. */
  public byte[] encode() {
    StringBuilder text = new StringBuilder(64 + 45 * path.size());
    text.append(HEADER).append("\nindex ").append(index).append('\n');
    path.forEach(hash -> text.append(hash.base64()).append('\n'));
    byte[] start = text.append('\n').toString().getBytes(US_ASCII);
    byte[] note = head.note();
    byte[] receipt = Arrays.copyOf(start, start.length + note.length);
    System.arraycopy(note, 0, receipt, start.length, note.length);
    return receipt;
  }

  /** As {@link #verify(byte[], Hash, Policy)}, for the entry's own bytes. */
  public static Receipt verify(byte[] text, byte[] entry, Policy policy) {
    return verify(text, Merkle.leaf(entry), policy);
  }

  /**
   * Parses a receipt and checks that it puts {@code leaf} under a certified head.
   *
   * @throws IllegalArgumentException if it does not
   */
  public static Receipt verify(byte[] text, Hash leaf, Policy policy) {
    int end = endOfPath(text);
    List<String> lines = StrictText.lines(Arrays.copyOf(text, end), MAX_PATH_BYTES, "the receipt");
    if (!lines.getFirst().equals(HEADER)) {
      throw new Malformed("a receipt starts with " + HEADER);
    }
    // The optional extra line is not authenticated, so it is skipped.
    int at = lines.size() > 1 && lines.get(1).startsWith("extra ") ? 2 : 1;
    long index = StrictText.decimal(StrictText.field(lines, at, "index"));
    List<Hash> path = new ArrayList<>();
    lines.subList(at + 1, lines.size()).forEach(line -> path.add(StrictText.hash(line)));
    SignedHead head = policy.verify(Arrays.copyOfRange(text, end + 1, text.length));
    Merkle.checkInclusion(head.head(), index, leaf, path);
    return new Receipt(index, path, head);
  }

  /** The offset of the first empty line. */
  private static int endOfPath(byte[] text) {
    for (int at = 1; at < Math.min(text.length, MAX_PATH_BYTES); at++) {
      if (text[at] == '\n' && text[at - 1] == '\n') {
        return at;
      }
    }
    throw new Malformed("not a receipt: no checkpoint follows a Merkle path");
  }
}
