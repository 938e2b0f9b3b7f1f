package org.quorate.replica.worker;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.Network;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Definition;

/** Counts what a whole board sends, by route, and how many ballots each replica verifies. */
final class Traffic {
  private final Map<Pin, Integer> replicas = new ConcurrentHashMap<>();
  private final Map<String, Integer> requests = new ConcurrentSkipListMap<>();
  private final Map<Integer, Integer> verified = new ConcurrentSkipListMap<>();
  private final AtomicInteger batchesSent = new AtomicInteger();

  Traffic(Definition definition) {
    definition.replicas().forEach(one -> replicas.put(Pin.of(one.pin()), replicas.size() + 1));
  }

  Network through(Network wire) {
    return new ForwardingNetwork(wire) {
      @Override
      public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
        count(to, request);
        return super.send(to, request, timeout);
      }

      @Override
      public void tell(Endpoint to, Request request) {
        count(to, request);
        super.tell(to, request);
      }
    };
  }

  private void count(Endpoint to, Request request) {
    String path = request.path();
    requests.merge(path.replaceAll("^/(peer|own)/1|/[0-9/]+$", ""), 1, Integer::sum);
    if (path.equals(PeerProtocol.VERIFY) || path.equals(PeerProtocol.STORE)) {
      batchesSent.incrementAndGet();
    }
    int ballots =
        path.equals(PeerProtocol.VERIFY)
            ? Batch.decode(request.body()).entries().size()
            : path.equals("/ballots") ? 1 : 0;
    verified.merge(replicas.getOrDefault(to.pin(), 0), ballots, Integer::sum);
  }

  /** Describes all since the last call, for each hundred ballots. */
  String take(int ballots) {
    String text =
        "  requests " + each(requests, ballots) + "\n  verified " + each(verified, ballots);
    text +=
        "\n  batch %.1f".formatted(ballots * (replicas.size() - 1.0) / batchesSent.getAndSet(0));
    requests.clear();
    verified.clear();
    return text;
  }

  private static String each(Map<?, Integer> counts, int ballots) {
    return counts.entrySet().stream()
        .filter(count -> 200L * count.getValue() >= ballots)
        .map(count -> count.getKey() + "=" + Math.round(100.0 * count.getValue() / ballots))
        .collect(Collectors.joining(" "));
  }
}
