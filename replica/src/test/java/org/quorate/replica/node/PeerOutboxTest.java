package org.quorate.replica.node;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.net.Cancel;
import org.quorate.net.Endpoint;
import org.quorate.net.Handler;
import org.quorate.net.ListenOptions;
import org.quorate.net.Listener;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Unreachable;
import org.quorate.protocol.definition.Definition;
import org.quorate.replica.sequencer.Envelope;
import org.quorate.replica.sequencer.HeadVote;
import org.quorate.replica.worker.PeerPorts;

/** No time passes here, so no request ends by its time-out. */
class PeerOutboxTest {
  private static final int PEER = 2;
  private static final Envelope FIRST = head(1);
  private static final Envelope SECOND = head(2);

  private record Sent(Request request, CompletableFuture<Response> answer) {
    /** As in the transport, a listener that refuses a beat fails its request. */
    void beat() {
      try {
        request.hold().beat(new byte[1]);
      } catch (IllegalArgumentException refused) {
        answer.completeExceptionally(new Unreachable(refused.toString(), false));
      }
    }
  }

  private final List<Sent> sent = new ArrayList<>();

  private final class ByHand implements Network {
    @Override
    public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
      sent.add(new Sent(request, new CompletableFuture<>()));
      return sent.getLast().answer();
    }

    @Override
    public Listener listen(ListenOptions options, Handler handler) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Cancel after(Duration delay, Runnable task) {
      return () -> {};
    }

    @Override
    public void close() {}
  }

  private static Envelope head(long size) {
    return new Envelope(List.of(), List.of(), List.of(new HeadVote(size, new byte[64], true)));
  }

  @BeforeEach
  void repeatTwo(@TempDir Path folder) throws IOException {
    Definition definition =
        LocalElection.offline(3, 4).members(5).create(folder).folder().manifest().definition();
    PeerOutbox outbox = new PeerOutbox(new PeerPorts(definition, 1, new ByHand()), "/consensus");
    outbox.repeat(PEER, FIRST);
    outbox.repeat(PEER, SECOND);
    assertEquals(1, sent.size());
  }

  @Test
  void aPeerCannotHoldItsRepeatsUpByBeating() {
    sent.getFirst().beat();
    assertEquals(2, sent.size(), "envelopes sent");
    assertArrayEquals(SECOND.encode(), sent.getLast().request().body());
  }

  @Test
  void anEnvelopeOnAFullLinkIsTimedFromItsArrival() {
    assertTrue(sent.getFirst().request().hold().hearsBeats());
    sent.getFirst().answer().complete(Response.ok(new byte[0]));
    assertArrayEquals(SECOND.encode(), sent.getLast().request().body());
  }
}
