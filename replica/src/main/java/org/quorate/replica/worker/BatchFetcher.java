package org.quorate.replica.worker;

import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.quorate.base.Futures;
import org.quorate.base.Require;
import org.quorate.consensus.Digest;
import org.quorate.net.Endpoint;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.replica.worker.EntrySources.Source;

/**
 * Finds batches at the workers that hold them, in this replica or another. Patience is given to a
 * replica, however many workers it lists, so no liar can use up the time that is meant for others.
 * Calls block, and leave no request open.
 */
final class BatchFetcher {
  /** A holder that sends nothing for this long is passed over. */
  static final Duration SILENCE = Duration.ofSeconds(1);

  private final PeerPorts peers;
  private final int worker;
  private final SlowHolders slow;
  private final boolean onlyTheQuick;

  /** {@code worker} counts from 0. */
  BatchFetcher(PeerPorts peers, int worker) {
    this(peers, worker, new SlowHolders(peers), false);
  }

  private BatchFetcher(PeerPorts peers, int worker, SlowHolders slow, boolean onlyTheQuick) {
    this.peers = peers;
    this.worker = worker;
    this.slow = slow;
    this.onlyTheQuick = onlyTheQuick;
  }

  /** The same, but it asks none of the {@link SlowHolders}. */
  BatchFetcher amongTheQuick() {
    return new BatchFetcher(peers, worker, slow, true);
  }

  /** Fetches the batches, and mends those that no holder has whole. */
  Map<Digest, Batch> fetchOrMend(Collection<Source> wanted, Duration patience) {
    Map<Digest, Batch> found = fetch(wanted, patience);
    List<Source> left = wanted.stream().filter(one -> !found.containsKey(one.digest())).toList();
    if (!left.isEmpty()) {
      found.putAll(mend(left, patience));
    }
    return found;
  }

  /** Asks only the workers of this replica whose lanes they are, all at once. */
  Map<Digest, Batch> fromSiblings(Collection<Source> wanted) {
    Map<Endpoint, Set<Digest>> shares = new LinkedHashMap<>();
    for (Source source : wanted) {
      Endpoint sibling = peers.worker(peers.self(), source.lane(), 0);
      if (!sibling.equals(self()) && !peers.shunned(sibling)) {
        shares.computeIfAbsent(sibling, _ -> new LinkedHashSet<>()).add(source.digest());
      }
    }
    Map<Endpoint, Request> questions = new LinkedHashMap<>();
    shares.forEach((holder, digests) -> questions.put(holder, fetching(digests)));
    Map<Digest, Batch> found = new HashMap<>();
    Map<Endpoint, byte[]> answers = askAll(questions, SILENCE);
    shares.forEach(
        (holder, digests) ->
            found.putAll(batchesIn(answers.getOrDefault(holder, new byte[0]), holder, digests)));
    return found;
  }

  private Endpoint self() {
    return peers.worker(peers.self(), worker, 0);
  }

  /** Asks one replica after another, until all are found or each has had its turn. */
  Map<Digest, Batch> fetch(Collection<Source> wanted, Duration patience) {
    Map<Digest, Batch> found = new HashMap<>();
    Set<Digest> lacking = new LinkedHashSet<>(wanted.stream().map(Source::digest).toList());
    int lane = wanted.stream().mapToInt(Source::lane).findFirst().orElse(0);
    List<Integer> replicas = new ArrayList<>(List.of(peers.self()));
    replicas.addAll(
        othersInTurn(replica -> peers.worker(replica, lane % peers.keeperCount(replica), 0)));
    for (int replica : replicas) {
      Supplier<Duration> left = countdown(patience);
      RollCall holders = rollCall(workers(replica, lane));
      for (Endpoint holder; !lacking.isEmpty() && (holder = holders.next(left.get())) != null; ) {
        // A long answer is cut short, so a holder is asked until it has no more.
        boolean more = !holder.equals(self());
        while (more && !lacking.isEmpty() && left.get().isPositive()) {
          Map<Digest, Batch> given = from(holder, lacking, left.get());
          found.putAll(given);
          more = lacking.removeAll(given.keySet());
        }
      }
    }
    return found;
  }

  /** Those of the batches that one worker sends in one answer. */
  Map<Digest, Batch> from(Endpoint holder, Set<Digest> wanted, Duration patience) {
    return from(holder, wanted, patience, new CompletableFuture<>());
  }

  /** The same, but it waits no longer than until {@code enough} is done. */
  Map<Digest, Batch> from(
      Endpoint holder, Set<Digest> wanted, Duration patience, CompletableFuture<?> enough) {
    Map<Endpoint, byte[]> answers = askAll(Map.of(holder, fetching(wanted)), patience, enough);
    return batchesIn(answers.getOrDefault(holder, new byte[0]), holder, wanted);
  }

  /** From a random one on, but last those whose first worker to be asked has failed lately. */
  List<Integer> othersInTurn(Function<Integer, Endpoint> firstAsked) {
    int first = ThreadLocalRandom.current().nextInt(peers.count());
    return shunnedLast(
        IntStream.range(0, peers.count())
            .mapToObj(i -> (first + i) % peers.count() + 1)
            .filter(replica -> replica != peers.self())
            .toList(),
        firstAsked);
  }

  /** The definition's workers from the lane's on, and then the added ones. */
  private List<Endpoint> workers(int replica, int lane) {
    int keepers = peers.keeperCount(replica);
    return IntStream.range(0, peers.workerCount(replica))
        .mapToObj(i -> peers.worker(replica, i < keepers ? (lane + i) % keepers : i, 0))
        .toList();
  }

  private RollCall rollCall(List<Endpoint> workers) {
    return new RollCall(peers, shunnedLast(workers, Function.identity()));
  }

  private <T> List<T> shunnedLast(List<T> all, Function<T, Endpoint> endpoint) {
    List<T> first = new ArrayList<>();
    List<T> last = new ArrayList<>();
    all.forEach(one -> (peers.shunned(endpoint.apply(one)) ? last : first).add(one));
    first.addAll(last);
    return first;
  }

  private static Supplier<Duration> countdown(Duration patience) {
    long began = System.nanoTime();
    return () -> patience.minusNanos(System.nanoTime() - began);
  }

  private static Request fetching(Collection<Digest> digests) {
    return Request.post(PeerProtocol.FETCH, PeerProtocol.encodeDigests(digests));
  }

  private Map<Digest, Batch> batchesIn(byte[] answer, Endpoint holder, Set<Digest> wanted) {
    Map<Digest, Batch> found = new HashMap<>();
    try {
      for (byte[] encoded : PeerProtocol.split(ByteBuffer.wrap(answer), wanted.size())) {
        Batch batch = Batch.decode(encoded);
        Require.that(wanted.contains(batch.digest()), "that batch was not asked for");
        found.put(batch.digest(), batch);
      }
      return found;
    } catch (IllegalArgumentException e) {
      peers.shun(holder);
      return Map.of();
    }
  }

  /** Asks every replica at once, this one too, for what is left of batches that none has whole. */
  Map<Digest, Batch> mend(Collection<Source> wanted, Duration patience) {
    List<Digest> digests = wanted.stream().map(Source::digest).toList();
    List<Future<List<byte[]>>> answers = new ArrayList<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int replica : IntStream.rangeClosed(1, peers.count()).toArray()) {
        answers.add(threads.submit(() -> remainsIn(replica, digests, patience)));
      }
    }
    return BatchRemains.mend(
        digests,
        answers.stream()
            .filter(answer -> answer.state() == Future.State.SUCCESS)
            .map(Future::resultNow)
            .toList());
  }

  /** One copy of each at most, so that no replica outvotes the others. */
  private List<byte[]> remainsIn(int replica, List<Digest> digests, Duration patience) {
    Request question = Request.post(PeerProtocol.REMAINS, PeerProtocol.encodeDigests(digests));
    List<byte[]> copies = new ArrayList<>(Collections.nCopies(digests.size(), new byte[0]));
    Supplier<Duration> left = countdown(patience);
    long room = Request.LONGEST_ANSWER;
    RollCall holders = rollCall(workers(replica, 0));
    for (Endpoint holder; room > 0 && (holder = holders.next(left.get())) != null; ) {
      try {
        List<byte[]> given =
            PeerProtocol.split(ByteBuffer.wrap(ask(holder, question, left.get())), digests.size());
        for (int i = 0; i < given.size(); i++) {
          if (copies.get(i).length == 0) {
            copies.set(i, given.get(i));
            room -= given.get(i).length;
          }
        }
      } catch (IllegalArgumentException malformed) {
        // The other copies may be enough.
      }
    }
    return copies;
  }

  /** The body of a good answer that comes in time, or no bytes. */
  byte[] ask(Endpoint holder, Request request, Duration patience) {
    return askAll(Map.of(holder, request), patience).getOrDefault(holder, new byte[0]);
  }

  /** Asks them all at once, and gives the bodies of the good answers that come in time. */
  Map<Endpoint, byte[]> askAll(Map<Endpoint, Request> questions, Duration patience) {
    return askAll(questions, patience, new CompletableFuture<>());
  }

  private Map<Endpoint, byte[]> askAll(
      Map<Endpoint, Request> questions, Duration patience, CompletableFuture<?> enough) {
    Map<Endpoint, CompletableFuture<Response>> answers = new LinkedHashMap<>();
    questions.forEach(
        (holder, request) -> {
          if (!Thread.currentThread().isInterrupted()
              && (!onlyTheQuick || slow.mayBeQuick(holder))) {
            Request flowing =
                request.untilStalled(SILENCE).allowingAnswerOf(Request.LONGEST_ANSWER);
            CompletableFuture<Response> answer = peers.send(holder, flowing, patience);
            slow.watch(holder, answer);
            answers.put(holder, answer);
          }
        });
    Map<Endpoint, byte[]> bodies = new LinkedHashMap<>();
    try {
      Futures.awaitAll(answers.values(), patience, enough);
    } catch (InterruptedIOException stopping) {
      return bodies;
    }
    answers.forEach(
        (holder, answer) -> {
          Response response = Futures.answer(answer).orElse(null);
          if (response == null && !enough.isDone()) {
            peers.shun(holder);
          } else if (response != null && response.status() == 200) {
            bodies.put(holder, response.body());
          }
        });
    return bodies;
  }
}
