package org.quorate.voter.terminal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quorate.boardclient.reading.CertifiedLog;
import org.quorate.boardclient.reading.HeadTracker;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Entry;
import org.quorate.tlog.ForkEvidence;
import org.quorate.tlog.Receipt;
import org.quorate.tlog.SignedHead;
import org.quorate.tlog.Tile;

/**
 * A receipt, checked against the board as it is now.
 *
 * @param inCount whether a certified close entry follows the ballot. The count is exactly the
 *     ballots before that entry.
 */
public record ReceiptCheck(long position, int member, long boardSize, boolean inCount) {

  /** The receipt's head and the board's cannot both be true. */
  public static final class Forked extends Exception {
    private final transient ForkEvidence evidence;

    Forked(ForkEvidence evidence) {
      super("the board shows two histories");
      this.evidence = evidence;
    }

    public ForkEvidence evidence() {
      return evidence;
    }
  }

  private static final Pattern INDEX = Pattern.compile("^index (\\d{1,18})$", Pattern.MULTILINE);

  /**
   * Blocks while it reads the record.
   *
   * @throws IllegalArgumentException if the text is no receipt for a ballot of this election
   */
  public static ReceiptCheck of(byte[] receipt, Manifest manifest, PublicRecord record)
      throws IOException, Forked {
    return check(receipt, manifest, record, false);
  }

  /** The same against a copy, which may have been made before the receipt was given. */
  public static ReceiptCheck ofCopy(byte[] receipt, Manifest manifest, PublicRecord copy)
      throws IOException, Forked {
    return check(receipt, manifest, copy, true);
  }

  private static ReceiptCheck check(
      byte[] receipt, Manifest manifest, PublicRecord record, boolean isCopy)
      throws IOException, Forked {
    String text = new String(receipt, UTF_8);
    Matcher index = INDEX.matcher(text);
    int blank = text.indexOf("\n\n");
    if (!index.find() || blank < 0) {
      throw new IllegalArgumentException(
          "this is not a receipt; give the .tlog-proof file that was saved when you voted");
    }
    long position = Long.parseLong(index.group(1));
    HeadTracker tracker = new HeadTracker(record, manifest, _ -> {});
    tracker.compareAll();
    SignedHead hers = manifest.policy().verify(text.substring(blank + 2).getBytes(UTF_8));
    if (position >= hers.size()) {
      throw new IllegalArgumentException("the receipt names a position past its own head");
    }
    boolean isOlder =
        isCopy && tracker.latest().filter(log -> log.size() < hers.size()).isPresent();
    if (!isOlder) {
      tracker.offer(hers);
    }
    if (tracker.fork().isPresent()) {
      throw new Forked(tracker.fork().get());
    }
    CertifiedLog log = tracker.latest().orElseThrow();
    if (position >= log.size()) {
      throw new IllegalArgumentException(
          closesAfter(log, 0)
              ? "the record has closed, and does not hold this ballot. Either the receipt's index has been changed, or the record has lost its ballot. `quorate vote` gives your code its receipt again; if there is none, give this one to the organiser"
              : "this copy of the record is older than the receipt's ballot. Check against a later one");
    }
    byte[] entry = log.entry(position);
    if (!log.agreesWith(Receipt.verify(receipt, entry, manifest.policy()))) {
      // Evidence of the usual kind would need the tiles of the receipt's log.
      throw new IllegalStateException(
          "the receipt and this copy of the record show two histories. Give the organiser both");
    }
    if (Entry.kind(entry) != Entry.Kind.BALLOT) {
      throw new IllegalArgumentException("the receipt is for an entry that is not a ballot");
    }
    return new ReceiptCheck(position, Entry.member(entry), log.size(), closesAfter(log, position));
  }

  /** Only openings follow the close entry, so it is the last entry of another kind. */
  private static boolean closesAfter(CertifiedLog log, long position) throws IOException {
    for (long end = log.size(); end > position + 1; ) {
      long start = Math.max(position + 1, (end - 1) / Tile.WIDTH * Tile.WIDTH);
      List<byte[]> entries = log.entries(start, end).entries();
      for (byte[] entry : entries.reversed()) {
        if (Entry.kind(entry) != Entry.Kind.OPENING) {
          return Entry.kind(entry) == Entry.Kind.CLOSE;
        }
      }
      end = start;
    }
    return false;
  }
}
