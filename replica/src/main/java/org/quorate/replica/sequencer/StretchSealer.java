package org.quorate.replica.sequencer;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Disk;
import org.quorate.base.RecordLog;
import org.quorate.consensus.Digest;
import org.quorate.consensus.Membership;
import org.quorate.consensus.ReplicaSignature;
import org.quorate.consensus.Signatures;
import org.quorate.consensus.Simplex;
import org.quorate.replica.sequencer.StretchMessage.Kind;

/**
 * Keeps a {@link StretchSeal} on this replica's stretches, and gets one from a peer when too few
 * hold the next stretch to agree on it. Each peer is answered and heard once in a {@link #step}.
 * The thread of the {@link StretchExchange} runs it, and any may call {@link #scrub}.
 */
final class StretchSealer {
  private static final String NAME = "seal";

  /** Bounds a message, at 2 MiB of digests. */
  private static final int MAX_DIGESTS = 1 << 16;

  /** Each seal costs 18 messages on a board of ten, so it asks in one step of so many at most. */
  private static final int STEPS_BETWEEN_SEALS = 5;

  /** Or after so many more stretches, whose blocks {@link RecentCommits} still holds. */
  private static final int STRETCHES_BETWEEN_SEALS = 4;

  private final int self;
  private final int[] others;
  private final Membership members;
  private final Signatures signatures;
  private final StretchFile file;
  private final Disk disk;
  private final String title;
  private final Map<Kind, Map<Integer, StretchMessage>> heard = new EnumMap<>(Kind.class);
  private final SealStatements statements = new SealStatements();
  private volatile @Nullable StretchSeal seal;
  private int stepsUntilAsking;
  private int heldWhenAsked;
  private int signedCount;
  private byte[] latestSignature = new byte[0];

  /** The digests that a peer's seal has proved, from the first stretch on. */
  private List<Digest> proven = List.of();

  StretchSealer(Simplex.Config config, StretchFile file, Disk disk, String owner) {
    self = config.self();
    members = config.members();
    others = members.others(self);
    signatures = config.signatures();
    this.file = file;
    this.disk = disk;
    title = "quorate/seal/1 " + owner;
    StretchSeal stored = read();
    if (stored != null && stored.proves(own(stored.count()), members, signatures)) {
      seal = stored;
    }
  }

  void receive(int from, StretchMessage message) {
    heard.computeIfAbsent(message.kind(), _ -> new TreeMap<>()).put(from, message);
  }

  @Nullable Digest proven(int number) {
    return number < proven.size() ? proven.get(number) : null;
  }

  /**
   * Answers and asks.
   *
   * @param held how many stretches this replica has, with no gap
   * @param stuck whether a peer has long had more, and too few agree with it
   */
  void step(int held, boolean stuck, Outbox outbox) {
    take(Kind.ASK_SIGNATURE)
        .forEach((peer, asked) -> sign(peer, Math.min(held, asked.first()), outbox));
    take(Kind.ASK_SEAL).forEach((peer, asked) -> show(peer, asked.first(), outbox));
    take(Kind.SEAL).values().stream().filter(_ -> stuck).forEach(this::learn);
    Map<Integer, StretchMessage> signed = take(Kind.SIGNATURE);
    signed.values().stream()
        .map(StretchMessage::first)
        .filter(count -> count <= held)
        .distinct()
        .forEach(count -> trySeal(count, signed));
    stepsUntilAsking = Math.max(0, stepsUntilAsking - 1);
    boolean due = stepsUntilAsking == 0 || held - heldWhenAsked >= STRETCHES_BETWEEN_SEALS;
    if (due && sealed() < held && members.faults() > 0) {
      stepsUntilAsking = STEPS_BETWEEN_SEALS;
      heldWhenAsked = held;
      askAll(Kind.ASK_SIGNATURE, held, outbox);
    }
    if (stuck) {
      askAll(Kind.ASK_SEAL, held, outbox);
    }
    // Answers to one question may come over several steps.
    signed.values().removeIf(one -> one.first() <= sealed() || one.first() > held);
    heard.put(Kind.SIGNATURE, signed);
  }

  private Map<Integer, StretchMessage> take(Kind kind) {
    return Objects.requireNonNullElseGet(heard.remove(kind), TreeMap::new);
  }

  private void askAll(Kind kind, int first, Outbox outbox) {
    byte[] question = new StretchMessage(kind, first, 0, List.of()).encode();
    Arrays.stream(others).forEach(peer -> outbox.send(peer, question));
  }

  /** How many stretches its seal covers. Any thread may ask. */
  int sealed() {
    StretchSeal held = seal;
    return held == null ? 0 : held.count();
  }

  /** The digests of this replica's first stretches, up to so many or to a gap. */
  private List<Digest> own(int count) {
    List<Digest> digests = new ArrayList<>();
    for (Digest next; digests.size() < count && (next = file.digest(digests.size())) != null; ) {
      digests.add(next);
    }
    return digests;
  }

  private void sign(int peer, int count, Outbox outbox) {
    if (count > 0) {
      byte[] signature = signature(count);
      outbox.send(peer, new StretchMessage(Kind.SIGNATURE, count, 0, List.of(signature)).encode());
    }
  }

  /** All peers ask for the same count, so the latest signature is kept. */
  private byte[] signature(int count) {
    if (count != signedCount) {
      signedCount = count;
      latestSignature = signatures.sign(statement(count));
    }
    return latestSignature;
  }

  /** For no more stretches than this replica holds with no gap. */
  private byte[] statement(int count) {
    while (statements.count() < count) {
      statements.add(Objects.requireNonNull(file.digest(statements.count())));
    }
    return statements.of(count);
  }

  private void trySeal(int count, Map<Integer, StretchMessage> signed) {
    List<ReplicaSignature> offered =
        signed.entrySet().stream()
            .filter(one -> one.getValue().first() == count)
            .map(one -> new ReplicaSignature(one.getKey(), one.getValue().parts().getFirst()))
            .toList();
    if (count <= sealed() || offered.size() < members.faults()) {
      return;
    }
    byte[] statement = statement(count);
    boolean[] valid = signatures.verify(statement, offered);
    List<ReplicaSignature> good =
        Stream.concat(
                Stream.of(new ReplicaSignature(self, signature(count))),
                IntStream.range(0, valid.length).filter(i -> valid[i]).mapToObj(offered::get))
            .toList();
    if (good.size() > members.faults()) {
      write(new StretchSeal(count, good));
    }
  }

  private void show(int peer, int first, Outbox outbox) {
    StretchSeal held = seal;
    if (held != null && first < held.count() && held.count() - first <= MAX_DIGESTS) {
      ByteWriter digests = new ByteWriter();
      own(held.count()).stream().skip(first).forEach(digest -> digests.raw(digest.bytes()));
      List<byte[]> parts = List.of(held.encode(), digests.bytes());
      outbox.send(peer, new StretchMessage(Kind.SEAL, first, 0, parts).encode());
    }
  }

  private void learn(StretchMessage message) {
    List<Digest> digests = own(message.first());
    try {
      StretchSeal theirs = StretchSeal.decode(message.parts().getFirst());
      for (ByteReader in = new ByteReader(message.parts().getLast()); in.remaining() > 0; ) {
        digests.add(Digest.of(in.bytes32()));
      }
      if (theirs.count() > proven.size() && theirs.proves(digests, members, signatures)) {
        proven = digests;
      }
    } catch (IllegalArgumentException malformed) {
      // A liar's answer is as good as none.
    }
  }

  synchronized void scrub() {
    StretchSeal held = seal;
    if (held != null && read() == null) {
      write(held);
    }
  }

  private @Nullable StretchSeal read() {
    List<StretchSeal> found = new ArrayList<>();
    RecordLog.open(disk, NAME, title, (bytes, _) -> found.add(StretchSeal.decode(bytes))).close();
    return found.isEmpty() ? null : found.getLast();
  }

  private synchronized void write(StretchSeal latest) {
    file.sync();
    RecordLog.rewrite(disk, NAME, title, List.of(latest.encode())).close();
    seal = latest;
  }
}
