package org.quorate.authority.voters;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.authority.issuing.CastingServer;
import org.quorate.base.testing.Eventually;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.encoding.Entry;
import org.quorate.protocol.masking.CastingRequest;

/** B954: a server whose heap is only 64 times its largest ballot, before a board that stalls. */
class FullHeapTest extends ClientFixture {
  private static final int MEMBERS = 8;

  @Override
  CastingServer.Capacity capacity() {
    return new CastingServer.Capacity(1, 1000, 64L * CastingRequest.maxBytes(parameters));
  }

  @Test
  void itHoldsThreeBallotsAndTakesTheOthersOnceThoseAreLogged() {
    List<byte[]> ballots = IntStream.range(0, MEMBERS).mapToObj(this::sealedByTheFirst).toList();
    CompletableFuture<Void> returns = new CompletableFuture<>();
    cluster.conduct =
        (call, honest) ->
            call.is("/ballots") ? returns.thenCompose(_ -> honest.get()) : honest.get();
    List<CompletableFuture<Response>> replies = new ArrayList<>();
    ballots.forEach(ballot -> replies.add(cluster.handle(1, Request.post("/ballots", ballot))));
    Eventually.sees(
        "three held ballots", () -> replies.stream().filter(r -> !r.isDone()).count(), n -> n == 3);
    returns.complete(null);
    assertEquals(3, replies.stream().filter(reply -> reply.join().status() == 200).count());
    assertEquals(5, replies.stream().filter(reply -> reply.join().status() == 421).count());
    ballots.forEach(ballot -> assertEquals(200, status("/ballots", ballot)));
  }

  private byte[] sealedByTheFirst(int member) {
    CompletableFuture<byte[]> ballot = new CompletableFuture<>();
    cluster.conduct =
        (call, honest) -> {
          if (call.is("/ballots")) {
            if (Entry.member(call.request().body()) == member) {
              ballot.complete(call.request().body());
            }
            return Cluster.silent();
          }
          return call.from() == 0 && call.node() != 1 ? Cluster.silent() : honest.get();
        };
    var visit = arriveAt(1, member);
    var _ = visit.cast(Parties.answers());
    byte[] sealed = ballot.join();
    visit.leave();
    return sealed;
  }
}
