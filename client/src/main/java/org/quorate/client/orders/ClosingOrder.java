package org.quorate.client.orders;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.quorate.client.reading.BoardQuery;
import org.quorate.election.SafeText;
import org.quorate.group.SigningKey;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Close;
import org.quorate.protocol.entries.LogRule;
import org.quorate.tlog.Receipt;

/** The officer's signed order to close. Authorities learn of it from the board. */
public final class ClosingOrder {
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

  /**
   * Signs an order that names the board's highest head, and posts it until the log has a close
   * entry, this one or an earlier one. Returns that entry's position.
   *
   * @throws IllegalStateException if f + 1 replicas refuse the order
   */
  public long post(Duration patience) throws IOException {
    byte[] entry =
        Close.ordered(manifest, officer, Instant.now(), board.highestHead(patience).head())
            .encode(manifest);
    int vouching = manifest.definition().faults() + 1;
    List<Answer> answers =
        board.ask(Request.post("/close", entry), reply -> read(entry, reply), vouching, patience);
    Optional<Long> position = answers.stream().map(Answer::position).filter(at -> at > 0).findAny();
    if (position.isEmpty()) {
      position = board.closed(patience).map(BoardQuery.Closed::position);
    }
    if (position.isPresent()) {
      return position.get();
    }
    if (answers.size() >= vouching) {
      throw new IllegalStateException(
          "the board refused the order, and voting goes on: "
              + String.join("; ", answers.stream().map(Answer::refusal).distinct().toList()));
    }
    throw new IOException(
        ("no replica proved the close within %d s. The order may still take effect: see"
                + " `quorate status`, and run this again.")
            .formatted(patience.toSeconds()));
  }

  /** A replica that has yet to reach the order's head has refused nothing, and is asked again. */
  private Answer read(byte[] entry, Response reply) {
    if (reply.status() == 409 && reply.text().contains(LogRule.SHORT_OF_HEAD)) {
      throw new IllegalArgumentException("the replica is behind");
    }
    return reply.status() == 409 || reply.status() == 422
        ? new Answer(0, SafeText.blanked(reply.text().strip()))
        : new Answer(Receipt.verify(reply.body(), entry, manifest.policy()).index(), "");
  }
}
