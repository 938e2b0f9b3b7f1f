package org.quorate.replica.worker;

import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.base.Futures;
import org.quorate.net.Request;
import org.quorate.net.Response;

/**
 * Which of the definition's workers have which bundles on disk, in their own word at one moment. A
 * worker that does not answer has none. For one thread.
 */
final class BundleHolders {
  /** An answer has a bit for each of this many bundles. */
  static final int SPAN = 1 << 16;

  private record Keeper(int replica, int worker) {}

  private final PeerPorts peers;
  private final BundleOwners owners;
  private final int quorum;
  private final Keeper self;
  private final long from;
  private final Duration patience;
  private final LongPredicate heldHere;
  private final Map<Keeper, BitSet> answers = new HashMap<>();
  private final Set<Keeper> asked = new HashSet<>();

  /**
   * Asks the siblings about the bundles from one on. Owners elsewhere are asked only if need be.
   */
  BundleHolders(Replica replica, int worker, long from, LongPredicate heldHere, Duration patience)
      throws IOException {
    peers = replica.peers();
    owners = new BundleOwners(replica.manifest().definition());
    quorum = replica.manifest().definition().quorum();
    self = new Keeper(peers.self(), worker);
    this.from = from;
    this.patience = patience;
    this.heldHere = heldHere;
    ask(keepers().mapToObj(sibling -> new Keeper(peers.self(), sibling)));
  }

  /** A worker's answer, for bundles below {@code end}. */
  static byte[] encode(long from, long end, LongPredicate held) {
    BitSet bits = new BitSet();
    for (int i = 0; i < Math.min(SPAN, end - from); i++) {
      bits.set(i, held.test(from + i));
    }
    return bits.toByteArray();
  }

  private void ask(Stream<Keeper> keepers) throws IOException {
    Map<Keeper, CompletableFuture<Response>> replies = new HashMap<>();
    Request question = Request.get(PeerProtocol.BUNDLES + from).allowingAnswerOf(SPAN / 8);
    for (Keeper keeper : keepers.toList()) {
      if (!keeper.equals(self) && asked.add(keeper)) {
        replies.put(
            keeper, peers.ask(peers.worker(keeper.replica, keeper.worker, 0), question, patience));
      }
    }
    Futures.awaitAll(replies.values(), patience);
    replies.forEach(
        (keeper, reply) ->
            Futures.answer(reply)
                .filter(answer -> answer.status() == 200)
                .ifPresent(answer -> answers.put(keeper, BitSet.valueOf(answer.body()))));
  }

  private boolean holds(int replica, int worker, long bundle) {
    Keeper keeper = new Keeper(replica, worker);
    BitSet held = answers.get(keeper);
    return keeper.equals(self)
        ? heldHere.test(bundle)
        : held != null && held.get((int) (bundle - from));
  }

  boolean everyOwnerHolds(long bundle) {
    return owners.in(self.replica, bundle).stream().allMatch(w -> holds(self.replica, w, bundle));
  }

  boolean anOwnerHolds(long bundle) {
    return anOwnerHolds(self.replica, bundle);
  }

  private boolean anOwnerHolds(int replica, long bundle) {
    return owners.in(replica, bundle).stream().anyMatch(worker -> holds(replica, worker, bundle));
  }

  /** As its owner or as a stand-in. */
  boolean thisReplicaHolds(long bundle) {
    return heldHere.test(bundle) || keepers().anyMatch(w -> holds(self.replica, w, bundle));
  }

  /**
   * Whether the owners in a quorum of other replicas hold it. Then f + 1 honest disks do, which is
   * all that a certificate promises. An owner never deletes a bundle, so no two rely on each other.
   */
  boolean aQuorumHolds(long bundle) throws IOException {
    ask(others().boxed().flatMap(r -> owners.in(r, bundle).stream().map(w -> new Keeper(r, w))));
    return others().filter(replica -> anOwnerHolds(replica, bundle)).count() >= quorum;
  }

  /** Whether it is this worker's turn, among the siblings that answer and do not own the bundle. */
  boolean isFirstStandIn(long bundle) {
    List<Integer> able =
        keepers()
            .filter(w -> w == self.worker || answers.containsKey(new Keeper(self.replica, w)))
            .filter(w -> !owners.in(self.replica, bundle).contains(w))
            .boxed()
            .toList();
    long turn = bundle / peers.keeperCount(self.replica);
    return !able.isEmpty() && able.get((int) (turn % able.size())) == self.worker;
  }

  private IntStream keepers() {
    return IntStream.range(0, peers.keeperCount(self.replica));
  }

  private IntStream others() {
    return IntStream.rangeClosed(1, peers.count()).filter(replica -> replica != self.replica);
  }
}
