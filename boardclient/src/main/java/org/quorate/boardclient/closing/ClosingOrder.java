package org.quorate.boardclient.closing;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.quorate.boardclient.posting.BallotPoster;
import org.quorate.boardclient.reading.BoardQuery;
import org.quorate.election.SafeText;
import org.quorate.election.Zones;
import org.quorate.group.SigningKey;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Close;
import org.quorate.tlog.Receipt;
import org.quorate.tlog.TreeHead;

/** The officer's signed order to close. Authorities learn of it from the board. */
public final class ClosingOrder {
  /** A replica takes an order whose time is within this of its own clock. */
  public static final Duration LIFE = Duration.ofMinutes(10);

  /** The position of the close entry, or a replica's reason for refusing the order. */
  private record Answer(long position, String refusal) {}

  private final Manifest manifest;
  private final SigningKey officer;
  private final BoardQuery board;

  public ClosingOrder(Manifest manifest, SigningKey officer, Network network) {
    this.manifest = manifest;
    this.officer = officer;
    this.board = new BoardQuery(manifest, network);
  }

  /** Whether a close entry is an order past its life. */
  public static boolean hasLapsed(byte[] close, Instant now) {
    return Close.timeOfOrder(close).filter(time -> now.isAfter(time.plus(LIFE))).isPresent();
  }

  /** As {@link #post(Duration, Consumer)}, for a caller with no user to tell. */
  public long post(Duration patience) throws IOException {
    return post(patience, _ -> {});
  }

  /**
   * Signs an order that names the board's highest head, and posts it until the log has a close
   * entry, this one or an earlier one. Returns that entry's position.
   *
   * @param announce is told before the order leaves this process, and may throw to prevent that
   * @throws IllegalStateException if f + 1 replicas refuse the order for good, and a quorum shows
   *     the log to be open
   * @throws IOException if no order was sent, or it is not known whether it will take effect
   */
  public long post(Duration patience, Consumer<String> announce) throws IOException {
    TreeHead head;
    try {
      head = board.highestHead(patience).head();
    } catch (IOException e) {
      throw new IOException("no close was ordered: " + e.getMessage(), e);
    }
    Instant now = Instant.now();
    byte[] entry = Close.ordered(manifest, officer, now, head).encode(manifest);
    announce.accept("Sending the order to close. It may take effect even if you stop now.");
    int vouching = manifest.definition().faults() + 1;
    AtomicReference<String> delay = new AtomicReference<>("");
    List<Answer> answers =
        board.ask(
            Request.post("/close", entry), reply -> read(entry, reply, delay), vouching, patience);
    Optional<Long> position = answers.stream().map(Answer::position).filter(at -> at > 0).findAny();
    if (position.isPresent()) {
      return position.get();
    }
    List<Optional<BoardQuery.Closed>> states = board.closeOrNone(patience);
    Optional<BoardQuery.Closed> closed = states.stream().flatMap(Optional::stream).findAny();
    if (closed.isPresent()) {
      return closed.get().position();
    }
    if (answers.size() >= vouching) {
      throw new IllegalStateException(
          "the board refused the order%s: %s"
              .formatted(
                  states.size() < manifest.definition().quorum() ? "" : ", and voting goes on",
                  String.join("; ", answers.stream().map(Answer::refusal).distinct().toList())));
    }
    throw new IOException(
        ("no replica proved the close within %d s%s. The order may still take effect. Replicas"
                + " take it until %s by their own clocks, and if enough have voted for it by then, it"
                + " is logged as soon as the board runs. See `quorate status`, and run this again.")
            .formatted(
                patience.toSeconds(),
                delay.get(),
                Zones.text(
                    now.plus(LIFE).plusSeconds(1).truncatedTo(ChronoUnit.SECONDS),
                    manifest.definition().zone())));
  }

  /** A replica that may yet take the order has refused nothing, and is asked again. */
  private Answer read(byte[] entry, Response reply, AtomicReference<String> delay) {
    if (reply.status() != 409 && reply.status() != 422) {
      return new Answer(Receipt.verify(reply.body(), entry, manifest.policy()).index(), "");
    }
    String cause = "%.200s".formatted(SafeText.blanked(reply.text().strip()));
    if (reply.headers().containsKey(BallotPoster.EARLY)) {
      delay.set(" (one said: " + cause + ")");
      throw new IllegalArgumentException("the replica does not take it yet");
    }
    return new Answer(0, cause);
  }
}
