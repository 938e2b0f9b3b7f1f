package org.quorate.client.reading;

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

  /** Her ballot, proven. A copy that is missing, unfinished or damaged only withholds it. */
  public static Optional<Proven> find(String place, Manifest manifest, int member) {
    try (PublicRecord copy = PublicRecord.at(place)) {
      // Until there is a result, the host is not shown which member asks.
      copy.sources().getFirst().open("result", 0).close();
      byte[] list = copy.read(FOLDER + "/" + member / MEMBERS_IN_A_FILE, 1 + 4 * MEMBERS_IN_A_FILE);
      int at = 1 + 4 * (member % MEMBERS_IN_A_FILE);
      int position =
          list.length >= at + 4 && list[0] == VERSION ? ByteBuffer.wrap(list).getInt(at) : 0;
      if (position <= 0) {
        return Optional.empty();
      }
      CertifiedLog log = new HeadTracker(copy, manifest, _ -> {}).refresh();
      byte[] entry = log.entry(position);
      if (Entry.kind(entry) != Entry.Kind.BALLOT
          || Entry.member(entry) != member
          || Entry.kind(log.entry(log.size() - 1)) != Entry.Kind.OPENING) {
        return Optional.empty();
      }
      Receipt receipt =
          new Receipt(position, log.tree().inclusion(position, log.size()), log.head());
      return Optional.of(new Proven(entry, receipt.encode()));
    } catch (IOException | UncheckedIOException | IllegalArgumentException withheld) {
      return Optional.empty();
    }
  }
}
