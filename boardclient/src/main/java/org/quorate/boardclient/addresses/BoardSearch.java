package org.quorate.boardclient.addresses;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.quorate.base.Waves;
import org.quorate.net.Endpoint;
import org.quorate.net.Request;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.line.CastingLimits;

/**
 * Where no replica answers, all may have moved. Only an authority can say so. A voter asks in
 * {@link Waves}, and not all at once, since in an outage all voters ask.
 */
public final class BoardSearch {
  private static final Duration NEXT_WAVE = Duration.ofMillis(CastingLimits.FIRST_CONNECTION_GAP);

  private BoardSearch() {}

  /** Completes when one authority has answered, which brings its notices, or when none has. */
  public static CompletableFuture<?> askAuthorities(Directory network, Definition definition) {
    List<Endpoint> servers = new ArrayList<>();
    for (int j = 1; j <= definition.authorities().size(); j++) {
      servers.addAll(network.book().servers(j));
    }
    Collections.shuffle(servers);
    return Waves.first(
            servers.size(),
            NEXT_WAVE,
            network::after,
            rank ->
                network.send(servers.get(rank), Request.get("/health"), Directory.CLIENT_TIMEOUT))
        .handle((reply, _) -> reply != null);
  }
}
