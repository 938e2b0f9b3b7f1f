package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.testing.Eventually;
import org.quorate.election.NotYetNote;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.Request;
import org.quorate.net.Response;

/** Every counter shows that no log has begun, but the servers may know better. */
class SilentServerTest {
  @TempDir Path folder;

  @Test
  void noLogBeginsUntilTheServersHaveAnswered() throws Exception {
    AtomicInteger asked = new AtomicInteger();
    AtomicInteger serversSay = new AtomicInteger(503);
    try (TestBoard board = new TestBoard(folder, 1)) {
      board.start(1, Clock.systemUTC());
      board.stop(1);
      board.wipe(1);
      board.hasStandIns = false;
      board.wrapper =
          wire ->
              new ForwardingNetwork(wire) {
                @Override
                public CompletableFuture<Response> send(
                    Endpoint to, Request request, Duration limit) {
                  if (request.path().equals(NotYetNote.NO_LOG_PATH)) {
                    asked.incrementAndGet();
                    return Response.text(200, "no log").now();
                  }
                  return request.path().equals("/saved-checkpoint")
                      ? Response.text(serversSay.get(), "no head").now()
                      : super.send(to, request, limit);
                }
              };
      board.start(1, Clock.systemUTC());

      TestBoard.eventually("it has asked three times", () -> asked.get() >= 21);
      assertTrue(board.isJoining(1));
      serversSay.set(404);
      Eventually.holds("it may begin the log", () -> !board.isJoining(1));
    }
  }
}
