package org.quorate.board;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.quorate.board.LogIndex.Source;
import org.quorate.consensus.Digest;
import org.quorate.wire.Endpoint;
import org.quorate.wire.Request;
import org.quorate.wire.Response;

/** Finds committed batches at the workers that hold them, in this replica or another. */
final class Fetcher {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** A search gives up after this; the caller asks again. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private final Peers peers;
  private final Endpoint self;
  private final int mostWorkers;

  /** {@code worker} counts from 0. */
  Fetcher(Peers peers, int worker) {
    this.peers = peers;
    this.self = peers.worker(peers.self(), worker, 0);
    this.mostWorkers =
        IntStream.rangeClosed(1, peers.count()).map(peers::workerCount).max().orElseThrow();
  }

  /** Blocks, and returns those that were found, each checked against its digest. */
  Map<Digest, Batch> fetch(Collection<Source> wanted) {
    Map<Digest, Batch> found = new HashMap<>();
    Map<Source, Set<Endpoint>> tried = new HashMap<>();
    wanted.forEach(source -> tried.put(source, new HashSet<>(Set.of(self))));
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!tried.isEmpty() && System.nanoTime() - deadline < 0) {
      Map<Endpoint, List<byte[]>> questions = new HashMap<>();
      tried.forEach(
          (source, asked) ->
              nextHolder(source, asked)
                  .ifPresent(
                      holder -> {
                        asked.add(holder);
                        questions
                            .computeIfAbsent(holder, _ -> new ArrayList<>())
                            .add(source.digest().bytes());
                      }));
      if (questions.isEmpty()) {
        break;
      }
      Map<Endpoint, CompletableFuture<Response>> answers = new HashMap<>();
      questions.forEach(
          (holder, digests) ->
              answers.put(
                  holder,
                  peers.send(
                      holder,
                      Request.post(PeerProtocol.FETCH, PeerProtocol.join(digests)),
                      TIMEOUT)));
      answers.forEach((holder, answer) -> collect(holder, answer, found));
      tried.keySet().removeIf(source -> found.containsKey(source.digest()));
    }
    return found;
  }

  /**
   * Likeliest and nearest first: the lane's worker here, then in each replica from the origin on,
   * then their stand-ins. Those that have failed lately come last.
   */
  private Optional<Endpoint> nextHolder(Source source, Set<Endpoint> asked) {
    Endpoint sibling = peers.worker(peers.self(), source.lane(), 0);
    if (!asked.contains(sibling) && !peers.shunned(sibling)) {
      return Optional.of(sibling);
    }
    return IntStream.range(0, mostWorkers * peers.count())
        .mapToObj(
            i ->
                peers.worker(
                    (source.origin() - 1 + i) % peers.count() + 1,
                    source.lane(),
                    i / peers.count()))
        .filter(holder -> !asked.contains(holder))
        .min(Comparator.comparing(peers::shunned));
  }

  private void collect(
      Endpoint holder, CompletableFuture<Response> answer, Map<Digest, Batch> found) {
    try {
      Response response = answer.join();
      if (response.status() == 200) {
        for (byte[] encoded :
            PeerProtocol.split(ByteBuffer.wrap(response.body()), PeerProtocol.MAX_FETCH)) {
          Batch batch = Batch.decode(encoded);
          found.put(batch.digest(), batch);
        }
      }
    } catch (CompletionException | IllegalArgumentException e) {
      peers.shun(holder);
    }
  }
}
