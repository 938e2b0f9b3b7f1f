package org.quorate.lab.drill.load;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.quorate.boardclient.orders.AmendmentGroup;
import org.quorate.boardclient.reading.BoardQuery;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.roll.Credential;
import org.quorate.protocol.roll.MemberKey;

/** Signs and posts a drill's amendments as {@code quorate roll} does. */
record AmendingRegistrar(BoardQuery board, IntFunction<Credential> credentials) {
  /** Longer than any outage of a drill that voters sit out. */
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  /** She waits up to this long, so that ballots and amendments each win some races. */
  private static final int MAX_DELAY_MS = 20;

  /** Completes with whether the log took it. */
  CompletableFuture<Boolean> post(Amendment amendment) {
    int delay = ThreadLocalRandom.current().nextInt(MAX_DELAY_MS);
    return CompletableFuture.supplyAsync(
        () -> send(amendment),
        CompletableFuture.delayedExecutor(
            delay, TimeUnit.MILLISECONDS, Thread::startVirtualThread));
  }

  private boolean send(Amendment amendment) {
    Manifest manifest = board.manifest();
    Credential own = credentials.apply(manifest.definition().registrarIndex(1));
    MemberKey key = MemberKey.derive(manifest, List.of(own)).getFirst();
    try {
      byte[] entry = amendment.encode(List.of(amendment.sign(manifest, key)));
      var outcomes = new AmendmentGroup(board, List.of(entry)).post(PATIENCE);
      return outcomes.getFirst().kind() == AmendmentGroup.Kind.LOGGED;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
