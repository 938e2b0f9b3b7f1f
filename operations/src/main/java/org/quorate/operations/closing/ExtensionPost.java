package org.quorate.operations.closing;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.base.Futures;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.boardclient.closing.SignatureList;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Extension;
import org.quorate.protocol.entries.ExtensionSignature;
import org.quorate.protocol.entries.ExtensionSignatures;
import org.quorate.protocol.entries.Stance;

/**
 * Gives a signature to every counter and worker. If with the counters' it completes an extension,
 * it gives them that whole, so that no signer can take it back.
 */
record ExtensionPost(Manifest manifest, Network network, Duration patience) {
  /**
   * How far it got.
   *
   * @param signers how many authorities' signatures on its deadline were seen
   * @param missed the authorities whose counters did not store the last thing sent
   * @param quorum whether a quorum of replicas had a worker that was ready for it
   * @param refused whether a worker said that its log is closed, or has as late a deadline
   * @param outdoneBy a later deadline that enough authorities were seen to have signed
   */
  record Reach(
      int signers,
      List<Integer> missed,
      boolean quorum,
      boolean refused,
      Optional<Instant> outdoneBy) {}

  /**
   * {@code standBy} signs a stance with a given date, to cancel her counter's waivers of that
   * deadline.
   */
  Reach spread(ExtensionSignature own, Instant now, Function<Instant, Stance> standBy)
      throws IOException {
    Reach first = post(Request.post(SignatureList.PATH, own.encode()), 1, Optional.empty());
    List<CompletableFuture<List<ExtensionSignature>>> lists =
        toCounters(Request.get(SignatureList.PATH)).values().stream()
            .map(reply -> reply.thenApplyAsync(list -> SignatureList.decode(manifest, list.body())))
            .toList();
    var stances = tell(standBy.apply(now));
    Futures.awaitAll(Stream.concat(lists.stream(), stances.stream()).toList(), patience);
    // Her clock may be behind the one that dated a waiver.
    Optional<Instant> waived =
        stances.stream()
            .flatMap(reply -> Futures.answer(reply).stream())
            .filter(one -> one.waives() && one.authority() == own.authority())
            .map(Stance::signedAt)
            .max(Comparator.naturalOrder());
    if (waived.isPresent()) {
      Futures.awaitAll(tell(standBy.apply(waived.get().plusMillis(1))), patience);
    }
    ExtensionSignatures seen = new ExtensionSignatures(manifest, own.authority());
    seen.addAll(List.of(own));
    lists.forEach(list -> Futures.answer(list).ifPresent(seen::addAll));
    List<ExtensionSignature> signatures = seen.on(own.deadline());
    Optional<Instant> outdoneBy = seen.complete(own.deadline()).map(Extension::deadline);
    return signatures.size() < manifest.definition().threshold()
        ? new Reach(signatures.size(), first.missed(), first.quorum(), first.refused(), outdoneBy)
        : post(
            Request.post(SignatureList.WHOLE, Extension.of(manifest, signatures).encode()),
            signatures.size(),
            outdoneBy);
  }

  /** Each worker answers with the latest stance that it holds. */
  private List<CompletableFuture<Stance>> tell(Stance stance) {
    return toWorkers(Request.post(SignatureList.STANCES, stance.encode())).stream()
        .flatMap(List::stream)
        .map(reply -> reply.thenApplyAsync(latest -> Stance.decode(manifest, latest.body())))
        .toList();
  }

  private Reach post(Request request, int signers, Optional<Instant> outdoneBy) throws IOException {
    Map<Integer, CompletableFuture<Response>> counters = toCounters(request);
    List<List<CompletableFuture<Response>>> replicas = toWorkers(request);
    Futures.awaitAll(
        Stream.concat(counters.values().stream(), replicas.stream().flatMap(List::stream)).toList(),
        patience);
    List<Integer> missed =
        counters.entrySet().stream()
            .filter(each -> !status(each.getValue()).equals(Optional.of(200)))
            .map(Map.Entry::getKey)
            .toList();
    return new Reach(
        signers,
        missed,
        replicas.stream().filter(ExtensionPost::anyIsReady).count()
            >= manifest.definition().quorum(),
        replicas.stream()
            .flatMap(List::stream)
            .anyMatch(reply -> status(reply).equals(Optional.of(409))),
        outdoneBy);
  }

  /** The answers, by replica. */
  private List<List<CompletableFuture<Response>>> toWorkers(Request request) {
    AddressBook book = Directory.books(network, manifest.definition()).get();
    return IntStream.rangeClosed(1, manifest.definition().replicas().size())
        .mapToObj(book::publicPorts)
        .map(own -> own.stream().map(to -> network.send(to, request, patience)).toList())
        .toList();
  }

  private static boolean anyIsReady(List<CompletableFuture<Response>> workers) {
    return workers.stream()
        .anyMatch(reply -> status(reply).filter(code -> code != 503).isPresent());
  }

  private static Optional<Integer> status(CompletableFuture<Response> reply) {
    return Futures.answer(reply).map(Response::status);
  }

  Map<Integer, CompletableFuture<Response>> toCounters(Request request) {
    Map<Integer, CompletableFuture<Response>> replies = new TreeMap<>();
    for (int j = 1; j <= manifest.definition().authorities().size(); j++) {
      replies.put(j, network.send(Endpoints.counter(manifest.definition(), j), request, patience));
    }
    return replies;
  }
}
