package org.quorate.replica.node;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.quorate.base.Futures;
import org.quorate.client.addresses.Endpoints;
import org.quorate.election.NotYetNote;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.journal.JournalKeeper;
import org.quorate.replica.sequencer.StartPermit;

/**
 * Grants the {@link StartPermit} of a sequencer that started after the opening, once a quorum of
 * counters show a {@link NotYetNote} of the log and none that answers knows better. Any quorum that
 * stored an amendment, or gave the masks for a ballot, has an authority in common with them.
 */
final class MissedOpening implements AutoCloseable {
  /** How long each round waits for all counters. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private static final Duration RETRY = Duration.ofMillis(500);

  private final Definition definition;
  private final Network network;
  private final BooleanSupplier isWaiting;
  private final StartPermit permit;
  private volatile boolean closed;

  /** It asks only while {@code isWaiting}: the sequencer has no entry, and no permit. */
  MissedOpening(
      Definition definition, Network network, BooleanSupplier isWaiting, StartPermit permit) {
    this.definition = definition;
    this.network = network;
    this.isWaiting = isWaiting;
    this.permit = permit;
  }

  void ask() {
    if (closed || !isWaiting.getAsBoolean()) {
      return;
    }
    List<CompletableFuture<Response>> replies = new ArrayList<>();
    for (int j = 1; j <= definition.authorities().size(); j++) {
      replies.add(
          network.send(
              Endpoints.counter(definition, j), Request.get(NotYetNote.NO_LOG_PATH), PATIENCE));
    }
    Futures.then(
        Futures.gather(replies, PATIENCE),
        (_, _) -> {
          if (count(replies, 200) >= JournalKeeper.quorum(definition) && count(replies, 409) == 0) {
            permit.grant();
          } else if (!closed) {
            network.after(RETRY, this::ask);
          }
        });
  }

  private static long count(List<CompletableFuture<Response>> replies, int status) {
    return replies.stream()
        .flatMap(reply -> Futures.answer(reply).stream())
        .filter(reply -> reply.status() == status)
        .count();
  }

  @Override
  public void close() {
    closed = true;
  }
}
