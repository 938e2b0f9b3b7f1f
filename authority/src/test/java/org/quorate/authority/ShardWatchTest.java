package org.quorate.authority;

import static org.quorate.base.testing.Eventually.sees;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.net.NodeFault;
import org.quorate.net.Release;
import org.quorate.net.Response;

/** B1760. */
class ShardWatchTest extends CounterHarness {
  @Test
  void aCounterWarnsOfEachShardThatCannotWorkForIt() throws IOException {
    network.handlers.put("old:1", _ -> Response.text(200, "ok").now());
    network.handlers.put("other:1", _ -> Release.stamp(Response.text(200, "ok")).now());
    var config = fixture.config(1, folder.resolve("shard"), clock);
    nodes.put(-1, AuthorityNode.start(config.withPart(new AuthorityPart.Shard("live:1")), network));
    List<String> shards = List.of("dead:1", "live:1", "old:1", "other:1");
    nodes.put(
        1, AuthorityNode.start(fixture.config(1, data(1), clock).withShards(shards), network));
    List<String> warnings =
        List.of(
            "shard 1 of its --shards does not answer it",
            "shard 3 of its --shards does not run release " + Release.NUMBER,
            "shard 4 of its --shards serves another election");
    sees(
        "three warnings from a counter that is ready",
        () -> status(1),
        status ->
            status.ready()
                && status.faults().stream().map(NodeFault::cause).toList().equals(warnings));
  }
}
