package org.quorate.lab.drill.judge;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.quorate.base.Futures;
import org.quorate.base.Json;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.boardclient.health.AuthorityStatus;
import org.quorate.boardclient.health.ReplicaStatus;
import org.quorate.boardclient.reading.Outcome;
import org.quorate.lab.drill.report.Histogram;
import org.quorate.lab.drill.report.TimedStep;
import org.quorate.lab.drill.workload.Target;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.tlog.SignedHead;

/**
 * Asks all nodes a question at once, as any outsider may. Those that do not answer are left out.
 */
public final class Probe {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final Manifest manifest;
  private final Definition definition;
  private final Network network;
  private final AddressBook book;

  public Probe(Manifest manifest, Network network) {
    this.manifest = manifest;
    this.definition = manifest.definition();
    this.network = network;
    book = new AddressBook(definition);
  }

  public Map<Integer, ReplicaStatus> replicas() {
    return answers(askReplicas("/status", body -> Json.read(body, ReplicaStatus.class)));
  }

  Map<Integer, SignedHead> heads() {
    return answers(askReplicas("/checkpoint", manifest.policy()::verify));
  }

  Map<Integer, AuthorityStatus> authorities() {
    return answers(askCounters("/status", body -> Json.read(body, AuthorityStatus.class)));
  }

  public Map<Integer, Outcome> results() {
    return answers(askResults());
  }

  Map<Integer, CompletableFuture<Optional<Outcome>>> askResults() {
    return askCounters("/result", body -> Json.read(body, Outcome.class));
  }

  /** What each of these workers has timed since it last started, by its address. */
  public Map<String, Map<String, Histogram>> steps(Predicate<String> among) {
    Map<String, CompletableFuture<Optional<Map<String, Histogram>>>> asked = new TreeMap<>();
    for (int r = 1; r <= definition.replicas().size(); r++) {
      for (Endpoint worker : book.publicPorts(r)) {
        if (among.test(worker.address())) {
          asked.put(
              worker.address(),
              ask(worker, "/metrics", body -> TimedStep.inMetrics(new String(body, UTF_8))));
        }
      }
    }
    return answers(asked);
  }

  /** How many ballots' proofs each counter has left to its own replica since it last started. */
  Map<Integer, Long> vouched() {
    String gauge = "quorate_tally_vouched ";
    return answers(
        askCounters(
            "/metrics",
            body ->
                new String(body, UTF_8)
                    .lines()
                    .filter(line -> line.startsWith(gauge))
                    .mapToLong(line -> (long) Double.parseDouble(line.substring(gauge.length())))
                    .sum()));
  }

  /** The leader of the latest round that the first f + 1 replicas to answer know of. */
  public Target leader() {
    List<CompletableFuture<Optional<ReplicaStatus>>> asked =
        List.copyOf(askReplicas("/status", body -> Json.read(body, ReplicaStatus.class)).values());
    CompletableFuture<Boolean> enough = new CompletableFuture<>();
    for (var question : asked) {
      Futures.then(
          question,
          (_, _) -> {
            if (answered(asked).size() > definition.faults()
                || asked.stream().allMatch(CompletableFuture::isDone)) {
              enough.complete(true);
            }
          });
    }
    enough.join();
    return Target.replica(
        answered(asked).stream()
            .filter(status -> status.leader() > 0)
            .max(Comparator.comparingLong(ReplicaStatus::round))
            .map(ReplicaStatus::leader)
            .orElse(1));
  }

  /** The addresses of the servers, counters and workers that are not ready for voters. */
  public List<String> notReady() {
    return notReady(_ -> true);
  }

  /** The same, among only some addresses. */
  public List<String> notReady(Predicate<String> among) {
    List<Endpoint> all = new ArrayList<>();
    for (int j = 1; j <= definition.authorities().size(); j++) {
      all.addAll(book.servers(j));
      all.add(Endpoints.counter(definition, j));
    }
    for (int r = 1; r <= definition.replicas().size(); r++) {
      all.addAll(book.publicPorts(r));
    }
    Map<String, CompletableFuture<Optional<Boolean>>> asked = new TreeMap<>();
    for (Endpoint to : all) {
      if (among.test(to.address())) {
        asked.computeIfAbsent(to.address(), _ -> ask(to, "/health", _ -> true));
      }
    }
    Map<String, Boolean> ready = answers(asked);
    return asked.keySet().stream().filter(address -> !ready.containsKey(address)).toList();
  }

  private <T> Map<Integer, CompletableFuture<Optional<T>>> askReplicas(
      String path, Function<byte[], T> parser) {
    return askEach(definition.replicas().size(), r -> book.publicPort(r, 0), path, parser);
  }

  private <T> Map<Integer, CompletableFuture<Optional<T>>> askCounters(
      String path, Function<byte[], T> parser) {
    return askEach(
        definition.authorities().size(), j -> Endpoints.counter(definition, j), path, parser);
  }

  private <T> Map<Integer, CompletableFuture<Optional<T>>> askEach(
      int count, IntFunction<Endpoint> endpoint, String path, Function<byte[], T> parser) {
    Map<Integer, CompletableFuture<Optional<T>>> asked = new TreeMap<>();
    for (int i = 1; i <= count; i++) {
      asked.put(i, ask(endpoint.apply(i), path, parser));
    }
    return asked;
  }

  private <T> CompletableFuture<Optional<T>> ask(
      Endpoint to, String path, Function<byte[], T> parser) {
    return network
        .send(to, Request.get(path), TIMEOUT)
        .thenApply(
            reply ->
                reply.status() == 200
                    ? Optional.of(parser.apply(reply.body()))
                    : Optional.<T>empty())
        .exceptionally(_ -> Optional.empty());
  }

  private static <K, T> Map<K, T> answers(Map<K, CompletableFuture<Optional<T>>> asked) {
    Map<K, T> answers = new TreeMap<>();
    asked.forEach((key, answer) -> answer.join().ifPresent(value -> answers.put(key, value)));
    return answers;
  }

  private static <T> List<T> answered(List<CompletableFuture<Optional<T>>> asked) {
    return asked.stream().flatMap(answer -> answer.getNow(Optional.empty()).stream()).toList();
  }
}
