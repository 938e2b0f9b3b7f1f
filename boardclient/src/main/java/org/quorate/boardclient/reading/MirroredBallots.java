package org.quorate.boardclient.reading;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Entry;
import org.quorate.tlog.Receipt;

/** Makes a member's receipt again from a finished mirror, by its folder of positions. */
public final class MirroredBallots {
  public static final String FOLDER = "positions";
  public static final int VERSION = 1;
  public static final int MEMBERS_IN_A_FILE = 4096;

  private MirroredBallots() {}

  /**
   * Her ballot, or else the close, proven. A copy that is missing, unfinished or damaged only
   * withholds them, so the close does not show that she has no ballot.
   */
  public static Optional<Proven> find(String place, Manifest manifest, int member) {
    try (PublicRecord copy = PublicRecord.at(place)) {
      // Until there is a result, the host is not shown which member asks.
      copy.sources().getFirst().open("result", 0).close();
      CertifiedLog log = new HeadTracker(copy, manifest, _ -> {}).refresh();
      long close = log.size() - 1;
      while (Entry.kind(log.entry(close)) == Entry.Kind.OPENING) {
        close--;
      }
      if (Entry.kind(log.entry(close)) != Entry.Kind.CLOSE) {
        return Optional.empty();
      }
      Optional<Proven> ballot = ballot(copy, log, member);
      return ballot.isPresent() ? ballot : Optional.of(proven(log, close));
    } catch (IOException | UncheckedIOException | IllegalArgumentException withheld) {
      return Optional.empty();
    }
  }

  private static Optional<Proven> ballot(PublicRecord copy, CertifiedLog log, int member) {
    try {
      byte[] list = copy.read(FOLDER + "/" + member / MEMBERS_IN_A_FILE, 1 + 4 * MEMBERS_IN_A_FILE);
      int at = 1 + 4 * (member % MEMBERS_IN_A_FILE);
      int position =
          list.length >= at + 4 && list[0] == VERSION ? ByteBuffer.wrap(list).getInt(at) : 0;
      if (position <= 0) {
        return Optional.empty();
      }
      return Optional.of(proven(log, position))
          .filter(it -> Entry.kind(it.entry()) == Entry.Kind.BALLOT)
          .filter(it -> Entry.member(it.entry()) == member);
    } catch (IOException | UncheckedIOException | IllegalArgumentException withheld) {
      return Optional.empty();
    }
  }

  private static Proven proven(CertifiedLog log, long position) throws IOException {
    byte[] entry = log.entry(position);
    Receipt receipt = new Receipt(position, log.tree().inclusion(position, log.size()), log.head());
    return new Proven(entry, receipt.encode());
  }
}
