package org.quorate.replica.worker;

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
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.quorate.consensus.Digest;
import org.quorate.net.Endpoint;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.replica.worker.EntrySources.Source;

/** Finds committed batches at the workers that hold them, in this replica or another. */
final class BatchFetcher {
  /** A holder that sends nothing for this long is passed over. */
  static final Duration SILENCE = Duration.ofSeconds(1);

  /** Ends a request that nobody has given up sooner. */
  private static final Duration LONGEST = Duration.ofMinutes(2);

  private final PeerPorts peers;
  private final int worker;

  /** {@code worker} counts from 0. */
  BatchFetcher(PeerPorts peers, int worker) {
    this.peers = peers;
    this.worker = worker;
  }

  /** Asks only the workers of this replica whose lanes they are. */
  Map<Digest, Batch> fromSiblings(Collection<Source> wanted) {
    Map<Endpoint, List<byte[]>> questions = new HashMap<>();
    for (Source source : wanted) {
      Endpoint sibling = peers.worker(peers.self(), source.lane(), 0);
      if (!sibling.equals(self()) && !peers.shunned(sibling)) {
        questions.computeIfAbsent(sibling, _ -> new ArrayList<>()).add(source.digest().bytes());
      }
    }
    return ask(questions, SILENCE);
  }

  private Endpoint self() {
    return peers.worker(peers.self(), worker, 0);
  }

  /**
   * Blocks, and returns those that were found, each checked against its digest. No new holder is
   * asked once the patience has run out.
   */
  Map<Digest, Batch> fetch(Collection<Source> wanted, Duration patience) {
    Map<Digest, Batch> found = new HashMap<>();
    Map<Source, Set<Endpoint>> tried = new HashMap<>();
    wanted.forEach(source -> tried.put(source, new HashSet<>(Set.of(self()))));
    long deadline = System.nanoTime() + patience.toNanos();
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
      found.putAll(ask(questions, patience));
      tried.keySet().removeIf(source -> found.containsKey(source.digest()));
    }
    return found;
  }

  /**
   * Likeliest first: the lane's worker in each replica from the origin on, then their stand-ins.
   * Those that have failed lately come last.
   */
  private Optional<Endpoint> nextHolder(Source source, Set<Endpoint> asked) {
    int mostWorkers =
        IntStream.rangeClosed(1, peers.count()).map(peers::workerCount).max().orElseThrow();
    return IntStream.range(0, mostWorkers * peers.count())
        .mapToObj(
            i ->
                peers.worker(
                    Math.floorMod(source.origin() - 1 + i, peers.count()) + 1,
                    source.lane(),
                    i / peers.count()))
        .filter(holder -> !asked.contains(holder))
        .min(Comparator.comparing(peers::shunned));
  }

  private Map<Digest, Batch> ask(Map<Endpoint, List<byte[]>> questions, Duration patience) {
    Map<Endpoint, CompletableFuture<Response>> answers = new HashMap<>();
    questions.forEach(
        (holder, digests) ->
            answers.put(
                holder, ask(holder, Request.post(PeerProtocol.FETCH, PeerProtocol.join(digests)))));
    Map<Digest, Batch> found = new HashMap<>();
    answers.forEach(
        (holder, answer) -> {
          ByteBuffer list = ByteBuffer.wrap(await(holder, answer, patience));
          try {
            for (byte[] encoded : PeerProtocol.split(list, PeerProtocol.MAX_FETCH)) {
              Batch batch = Batch.decode(encoded);
              found.put(batch.digest(), batch);
            }
          } catch (IllegalArgumentException e) {
            peers.shun(holder);
          }
        });
    return found;
  }

  /** Asks every worker, this one too, for what is left of batches that none has whole. Blocks. */
  Map<Digest, Batch> mend(Collection<Source> wanted, Duration patience) {
    List<Digest> digests = wanted.stream().map(Source::digest).toList();
    Request question =
        Request.post(
            PeerProtocol.REMAINS, PeerProtocol.join(digests.stream().map(Digest::bytes).toList()));
    List<Endpoint> holders = new ArrayList<>();
    for (int replica = 1; replica <= peers.count(); replica++) {
      for (int lane = 0; lane < peers.workerCount(replica); lane++) {
        holders.add(peers.worker(replica, lane, 0));
      }
    }
    List<List<byte[]>> answers = new ArrayList<>();
    for (byte[] answer : askAll(holders, question, patience)) {
      try {
        answers.add(PeerProtocol.split(ByteBuffer.wrap(answer), digests.size()));
      } catch (IllegalArgumentException malformed) {
        // The other copies may be enough.
      }
    }
    return BatchRemains.mend(digests, answers);
  }

  /** Asks them all at once, and returns their answers as {@link #await} does. */
  List<byte[]> askAll(List<Endpoint> holders, Request request, Duration patience) {
    List<CompletableFuture<Response>> answers =
        holders.stream().map(holder -> ask(holder, request)).toList();
    return IntStream.range(0, holders.size())
        .mapToObj(i -> await(holders.get(i), answers.get(i), patience))
        .toList();
  }

  CompletableFuture<Response> ask(Endpoint holder, Request request) {
    return peers.send(
        holder, request.untilStalled(SILENCE).allowingAnswerOf(Request.LONGEST_ANSWER), LONGEST);
  }

  /** The body of a good answer that comes in time, or no bytes. */
  byte[] await(Endpoint holder, CompletableFuture<Response> answer, Duration patience) {
    try {
      Response response = answer.get(patience.toNanos(), TimeUnit.NANOSECONDS);
      return response.status() == 200 ? response.body() : new byte[0];
    } catch (ExecutionException | TimeoutException e) {
      peers.shun(holder);
      return new byte[0];
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return new byte[0];
    } finally {
      answer.cancel(false);
    }
  }
}
