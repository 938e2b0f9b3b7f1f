package org.quorate.replica.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Request;

/** The mean time of each step of a ballot's way through the board, from the workers' metrics. */
final class BoardSteps {
  private final Network network;
  private final List<Endpoint> workers;
  private Map<String, Double> totals = Map.of();

  BoardSteps(Network network, List<Endpoint> workers) {
    this.network = network;
    this.workers = workers;
  }

  /** Describes all since the last call, in milliseconds. */
  String take() {
    Map<String, Double> before = totals;
    totals = new HashMap<>();
    workers.stream()
        .map(worker -> network.send(worker, Request.get("/metrics"), Duration.ofSeconds(10)).join())
        .flatMap(answer -> new String(answer.body(), UTF_8).lines())
        .filter(line -> line.matches("quorate_\\w+_seconds_(sum|count) .*"))
        .map(line -> line.split(" ", -1))
        .forEach(words -> totals.merge(words[0], Double.parseDouble(words[1]), Double::sum));
    ToDoubleFunction<String> added = name -> totals.get(name) - before.getOrDefault(name, 0.0);
    return Stream.of("batch_gather", "batch_certify", "batch_order", "head_wait")
        .map(
            step ->
                "%s=%.0f"
                    .formatted(
                        step,
                        1000
                            * added.applyAsDouble("quorate_" + step + "_seconds_sum")
                            / added.applyAsDouble("quorate_" + step + "_seconds_count")))
        .collect(Collectors.joining(" ", "  steps ", ""));
  }
}
