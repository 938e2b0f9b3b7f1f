package org.quorate.authority;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.quorate.authority.Fixture.eventually;

import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.quorate.authority.counting.Shard;
import org.quorate.net.Handler;

class HungShardTest extends CounterHarness {
  private final Set<String> orders = ConcurrentHashMap.newKeySet();
  private volatile boolean hung = true;

  @Test
  void aShardThatHasFailedHoldsUpNoRangeUntilItHasCountedOne() throws IOException {
    board.append(ballots.subList(0, 5));
    var config = fixture.config(1, folder.resolve("shard"), clock);
    nodes.put(-1, AuthorityNode.start(config.withPart(new AuthorityPart.Shard("s:1")), network));
    Handler shard = network.handlers.get("s:1");
    network.handlers.put(
        "s:1",
        request -> {
          if (request.path().equals(Shard.PATH)) {
            orders.add(HexFormat.of().formatHex(request.body()));
          }
          return hung ? new CompletableFuture<>() : shard.handle(request);
        });
    config = fixture.config(1, data(1), clock).withShards(List.of("s:1"));
    nodes.put(1, AuthorityNode.start(config, network));
    awaitSize(1, 6);

    board.append(ballots.subList(5, 10));
    awaitSize(1, 11);
    assertEquals(1, orders.size(), "ranges that it was given");

    hung = false;
    eventually(
        "new work for the shard",
        () -> {
          int size = board.size();
          if (status(1).size() == size) {
            board.append(ballots.subList(size - 1, size));
          }
          return orders.size() > 1;
        });
  }
}
