package org.quorate.replica.sequencer;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.consensus.Timing;
import org.quorate.group.SigningKey;
import org.quorate.protocol.entries.LogRule;
import org.quorate.tlog.Ed25519SecretKey;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.Policy;
import org.quorate.tlog.ReplicaKeys;

/** Real sequencers with real keys and files, in one process, joined by method calls. */
final class LocalBoard implements AutoCloseable {
  static final Hash MANIFEST = Merkle.leaf("manifest".getBytes(StandardCharsets.UTF_8));

  static final LogRule.Limits LIMITS = new LogRule.Limits(Integer.MAX_VALUE, 0, 0, Instant.EPOCH);

  /** Made afresh at each start. By default voting never opens, so any process may begin the log. */
  Supplier<StartPermit> permits = LocalBoard::beforeOpening;

  Supplier<Witnesses> witnesses = LocalBoard::noWitnesses;

  final Committee committee;
  final Policy policy;
  final List<SigningKey> keys;
  final List<Throwable> fatal = new CopyOnWriteArrayList<>();
  Timing timing = Timing.DEFAULT;

  private final Path folder;
  private final List<Ed25519SecretKey> headKeys;
  private final Map<Integer, Sequencer> running = new ConcurrentHashMap<>();

  LocalBoard(int size, Path folder) {
    this(size, folder, OwnReplicas.NONE);
  }

  LocalBoard(int size, Path folder, OwnReplicas own) {
    this.folder = folder;
    keys = Stream.generate(SigningKey::generate).limit(size).toList();
    headKeys = Stream.generate(Ed25519SecretKey::generate).limit(2L * size).toList();
    committee =
        new Committee(MANIFEST.bytes(), keys.stream().map(SigningKey::verifyingKey).toList(), own);
    policy =
        Policy.of(
            "quorate/test",
            IntStream.range(0, size)
                .mapToObj(
                    i ->
                        new ReplicaKeys(
                            headKeys.get(2 * i).verifyingKey(),
                            headKeys.get(2 * i + 1).verifyingKey()))
                .toList());
  }

  static StartPermit beforeOpening() {
    return new StartPermit(Instant.MAX, InstantSource.fixed(Instant.EPOCH));
  }

  static Witnesses noWitnesses() {
    Witnesses none = new Witnesses(0, 0);
    none.stopWaiting();
    return none;
  }

  /** The payload as release 0.3.0 wrote it. */
  static byte[] firstVersion(byte[] payload) {
    return Arrays.copyOfRange(payload, Math.min(1, payload.length), payload.length);
  }

  static Item ballot(int member) {
    byte[] entry = ("ballot " + member).getBytes(StandardCharsets.UTF_8);
    return new Item(Item.Kind.BALLOT, member, Merkle.leaf(entry).bytes());
  }

  static List<Item> ballots(int from, int to) {
    return IntStream.range(from, to).mapToObj(LocalBoard::ballot).toList();
  }

  Path data(int replica) {
    return folder.resolve("replica-" + replica);
  }

  Sequencer.Config config(int replica) {
    Heads heads =
        new TlogHeads(
            policy,
            replica,
            headKeys.get(2 * replica - 2),
            headKeys.get(2 * replica - 1),
            Clock.systemUTC());
    return new Sequencer.Config(
        replica,
        committee,
        keys.get(replica - 1),
        MANIFEST.bytes(),
        LIMITS,
        Clock.systemUTC(),
        permits.get(),
        witnesses.get(),
        heads,
        timing);
  }

  void start(int... replicas) throws IOException {
    for (int replica : replicas) {
      Outbox outbox =
          (to, message) -> {
            Sequencer peer = running.get(to);
            if (peer != null) {
              peer.receive(replica, message);
            }
          };
      Sequencer.StretchOutbox stretches =
          (to, message, _) ->
              Optional.ofNullable(running.get(to))
                  .ifPresent(peer -> peer.receiveStretches(replica, message));
      running.put(
          replica, Sequencer.start(config(replica), data(replica), outbox, stretches, fatal::add));
    }
  }

  void stop(int... replicas) {
    for (int replica : replicas) {
      running.remove(replica).close();
    }
  }

  Sequencer get(int replica) {
    return running.get(replica);
  }

  Certificate certify(int origin, List<Item> items) {
    BatchHeader header = new BatchHeader(origin, 0, items);
    return new Certificate(
        header,
        IntStream.rangeClosed(1, committee.quorum())
            .mapToObj(
                r ->
                    new Ack(
                        r,
                        true,
                        committee.signAcks(keys.get(r - 1), List.of(header.digest()), true)[0]))
            .toList());
  }

  /** Reads a replica's feed from the start until it has a certified head of the given size. */
  List<Feed.Entry> awaitCertified(int replica, long size) {
    long deadline = System.nanoTime() + TimeUnit.MINUTES.toNanos(2);
    List<Feed.Entry> entries = new ArrayList<>();
    byte[] note = new byte[0];
    for (long headSize = 0; headSize < size || entries.size() + 1 < headSize; ) {
      assertTrue(System.nanoTime() < deadline, "no head of size " + size + "; fatal: " + fatal);
      Feed feed = Feed.decode(get(replica).feed(entries.size() + 1L, headSize).join().encode());
      feed.batches().forEach(batch -> entries.addAll(batch.entries()));
      note = feed.headSize() > headSize ? feed.head() : note;
      headSize = feed.headSize();
    }
    List<Hash> leaves = new ArrayList<>(List.of(MANIFEST));
    entries.forEach(entry -> leaves.add(Hash.of(entry.leafHash())));
    var head = policy.verify(note);
    assertTrue(head.root().equals(Merkle.root(leaves.subList(0, (int) head.size()))));
    return entries;
  }

  @Override
  public void close() {
    running.values().forEach(Sequencer::close);
  }
}
