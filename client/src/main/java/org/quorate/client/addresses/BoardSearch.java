package org.quorate.client.addresses;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.quorate.net.Endpoint;
import org.quorate.net.Request;
import org.quorate.protocol.definition.Definition;

/**
 * Where no replica answers, all may have moved. Only an authority can say so. A voter asks one at a
 * time, since in an outage all voters do.
 */
public final class BoardSearch {
  private BoardSearch() {}

  /** Completes when one authority has answered, which brings its notices, or when none has. */
  public static CompletableFuture<?> askAuthorities(Directory network, Definition definition) {
    List<Endpoint> servers = new ArrayList<>();
    for (int j = 1; j <= definition.authorities().size(); j++) {
      List<Endpoint> its = network.book().servers(j);
      servers.add(its.get(ThreadLocalRandom.current().nextInt(its.size())));
    }
    Collections.shuffle(servers);
    return askFirst(network, servers);
  }

  private static CompletableFuture<Boolean> askFirst(Directory network, List<Endpoint> servers) {
    return servers.isEmpty()
        ? CompletableFuture.completedFuture(false)
        : network
            .send(servers.getFirst(), Request.get("/health"), Directory.CLIENT_TIMEOUT)
            .thenApply(_ -> true)
            .exceptionallyCompose(_ -> askFirst(network, servers.subList(1, servers.size())));
  }
}
