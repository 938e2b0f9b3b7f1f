package org.quorate.operations.closing;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.quorate.base.Futures;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.boardclient.health.ClosingState;
import org.quorate.election.HoldFile;
import org.quorate.election.OperatorHold;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;

/**
 * Replaces an operator's hold in its one place. Her counter does that if it answers. Otherwise this
 * writes the file, if it is beside her keys. The network must present her authority's TLS key.
 */
record HoldChange(
    Manifest manifest, int authority, Path keyFile, Network network, Duration replyTime) {
  /** How long her counter, once it has answered, gets to store it. */
  private static final Duration STORING = Duration.ofSeconds(30);

  /**
   * What came of it.
   *
   * @param stored whether it is in a place that a counter reads
   * @param note what she must know, unless the running counter has taken it
   */
  record Outcome(boolean stored, Optional<String> note) {}

  Outcome to(Instant until) throws IOException {
    Optional<Response> reply = ask(Request.get(ClosingState.HOLD), replyTime);
    if (has(reply, 200)) {
      OperatorHold next = decode(reply.orElseThrow()).next(until);
      reply = ask(Request.post(ClosingState.HOLD, next.encode(manifest)), STORING);
    }
    if (has(reply, 200)) {
      return new Outcome(true, Optional.empty());
    }
    if (has(reply, 410)) {
      return new Outcome(
          true, Optional.of("Your counter has counted the close, so no hold matters."));
    }
    String cause = reply.map(Response::text).orElse("it did not answer").strip();
    Optional<HoldFile> file = HoldFile.beside(manifest, keyFile).filter(HoldFile::exists);
    if (file.isPresent()) {
      try {
        file.get().write(last(file.get()).next(until));
        return new Outcome(
            true,
            Optional.of(
                "Your counter did not take the hold (%s), so it is now in %s. A counter reads it there if it runs with this very key file."
                    .formatted(cause, file.get().path())));
      } catch (IOException e) {
        cause += "; " + e;
      }
    }
    return new Outcome(
        false,
        Optional.of(
            "Your counter's hold has not changed (%s), so it may close too soon or wait for another time. Run this again once it is up, or on its machine with its key file if it has run there on this release."
                .formatted(cause)));
  }

  private OperatorHold decode(Response reply) {
    try {
      return OperatorHold.decode(manifest, reply.body());
    } catch (IllegalArgumentException ofAnotherElection) {
      return OperatorHold.UNSET; // That counter will refuse the new one, and she is told so.
    }
  }

  private static OperatorHold last(HoldFile file) throws IOException {
    try {
      return file.read();
    } catch (IllegalArgumentException damaged) {
      return OperatorHold.UNSET; // The new one replaces it.
    }
  }

  private static boolean has(Optional<Response> reply, int status) {
    return reply.filter(answer -> answer.status() == status).isPresent();
  }

  private Optional<Response> ask(Request request, Duration limit) throws IOException {
    CompletableFuture<Response> reply =
        network.send(Endpoints.counter(manifest.definition(), authority), request, limit);
    Futures.awaitAll(List.of(reply), limit);
    return Futures.answer(reply);
  }
}
