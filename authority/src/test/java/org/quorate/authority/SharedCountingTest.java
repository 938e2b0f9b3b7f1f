package org.quorate.authority;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.authority.Fixture.eventually;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.quorate.authority.counting.Shard;
import org.quorate.net.Caller;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.Handler;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;

/** Authority 7's counter, alone in its process, with more to count than it can take itself. */
class SharedCountingTest extends CounterHarness {
  private final AtomicInteger askedOfServer = new AtomicInteger();
  private final AtomicInteger countedByServer = new AtomicInteger();
  private final AtomicInteger ownDownloads = new AtomicInteger();

  private void start(String name, AuthorityPart part, List<String> shards, Network over)
      throws IOException {
    var config = fixture.config(7, folder.resolve(name), clock).withPart(part).withShards(shards);
    nodes.put(name.equals("counter") ? 7 : -7, AuthorityNode.start(config, over, fatal::add));
  }

  /** The counter gets heads and hashes, and its own downloads of entries never end. */
  private void startServerAndStarvedCounter() throws IOException {
    start("server", new AuthorityPart.Server(0), List.of(), network);
    String address = fixture.definition.authority(7).servers().getFirst();
    Caller counter = new Caller(1, fixture.election.authorityKeys(7).tls().pin());
    Handler server = network.handlers.get(address);
    Network starved =
        new ForwardingNetwork(network) {
          @Override
          public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
            if (request.path().contains("entries/")) {
              ownDownloads.incrementAndGet();
              return new CompletableFuture<>();
            }
            if (!to.address().equals(address) || !request.path().equals(Shard.PATH)) {
              return super.send(to, request, timeout);
            }
            askedOfServer.incrementAndGet();
            return server
                .handle(new Request("POST", Shard.PATH, request.body(), Map.of(), counter))
                .whenComplete(
                    (reply, _) -> countedByServer.addAndGet(reply.status() == 200 ? 1 : 0));
          }
        };
    start("counter", new AuthorityPart.Counter(), List.of(), starved);
  }

  @Test
  void itWatchesTheBoardWhileBehindAndServersCountOnlyOnceVotingHasEnded() throws IOException {
    board.append(ballots);
    startServerAndStarvedCounter();
    eventually("its own start", () -> ownDownloads.get() > 0);
    awaitMoreRounds();
    assertEquals(0, askedOfServer.get());

    board.append(fixture.officersClose());
    eventually("the opening", () -> !board.postedOpenings.isEmpty());
    assertEquals(BALLOTS, status(7).ballots());
    assertTrue(countedByServer.get() >= 3);
  }

  @Test
  void aRangeThatAShardKeepsIsCountedElsewhereAndOnce() throws IOException {
    board.append(ballots).append(fixture.officersClose());
    network.handlers.put("stalled:1", MemoryNetwork.STALLED);
    start("counter", new AuthorityPart.Counter(), List.of("stalled:1"), network);
    eventually("the opening", () -> status(7).opened());
    assertEquals(BALLOTS, status(7).ballots());
  }

  @Test
  void anInvalidBallotThatAShardMeetsHaltsTheCounter() throws IOException {
    board.append(spoiled(ballots.getFirst())).append(fixture.officersClose());
    start("shard", new AuthorityPart.Shard("shard:1"), List.of(), network);
    start("counter", new AuthorityPart.Counter(), List.of("shard:1"), network);
    awaitHalt(7);
    assertEquals(List.of(), board.postedOpenings);
  }
}
