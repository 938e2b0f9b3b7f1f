package org.quorate.lab.drill.lean;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Base64;
import java.util.List;
import org.quorate.base.Malformed;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.TreeHead;

/** What a receipt says, without a look at its signatures. */
public record ClaimedReceipt(long index, List<String> path, TreeHead head) {
  /** Throws IllegalArgumentException if the text is no receipt. */
  public static ClaimedReceipt read(byte[] text) {
    List<String> lines = List.of(new String(text, ISO_8859_1).split("\n", -1));
    int gap = lines.indexOf("");
    if (gap < 2 || lines.size() < gap + 4 || !lines.get(1).startsWith("index ")) {
      throw new Malformed("not a receipt");
    }
    return new ClaimedReceipt(
        Long.parseLong(lines.get(1).substring("index ".length())),
        lines.subList(2, gap),
        new TreeHead(Long.parseLong(lines.get(gap + 2)), hash(lines.get(gap + 3))));
  }

  /** Throws IllegalArgumentException unless the path leads from this entry to the head. */
  void checkPath(byte[] entry) {
    Merkle.checkInclusion(
        head, index, Merkle.leaf(entry), path.stream().map(ClaimedReceipt::hash).toList());
  }

  private static Hash hash(String line) {
    return Hash.of(Base64.getDecoder().decode(line));
  }
}
