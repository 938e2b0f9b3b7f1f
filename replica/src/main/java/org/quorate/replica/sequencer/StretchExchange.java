package org.quorate.replica.sequencer;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.CopyMerger;
import org.quorate.consensus.BlockId;
import org.quorate.consensus.Digest;
import org.quorate.consensus.Membership;
import org.quorate.consensus.Timing;
import org.quorate.replica.sequencer.StretchMessage.Kind;

/**
 * Moves settled history between sequencers. A replica that is far behind takes the stretches on
 * whose digests f + 1 peers agree, or have signed, so an honest one committed them. A replica with
 * a damaged stretch still knows its digest, and any one good copy will do, or copies that are
 * damaged elsewhere. It also carries the copies that {@link ChainMender} needs.
 *
 * <p>It is deterministic, and shares only the {@link StretchFile} and the mender with {@link
 * SequencerCore}. So it runs on a thread of its own, where no vote waits for its reads.
 */
final class StretchExchange {
  /** An answer stops growing at this size. */
  private static final int MAX_ANSWER_BYTES = 2 << 20;

  /** Bounds the reading that one peer can cause, at 100 MB a second. */
  private static final int BYTES_PER_MS = 100_000;

  private static final long LOOK_MS = 100;

  /** While no peer has the next stretch, the gap between looks doubles up to this. */
  private static final long SLOWEST_LOOK_MS = 1600;

  /** A source that answers within this is kept, and asked for more at a time. */
  private static final long PROMPT_MS = 700;

  /** A seal may be from before a restore, so the peers first get this long to agree. */
  private static final long SEAL_AFTER_MS = 500;

  /** A question or its answer may be lost, and the time-out may have grown long. */
  private static final long REPEAT_MS = 500;

  private static final long LEAST_TIMEOUT_MS = 1500;
  private static final long MOST_TIMEOUT_MS = 30_000;

  /** What the source was asked and when, and which peers could answer it. */
  private record Question(StretchMessage message, long askedAt, IntPredicate holders) {}

  private final int[] others;
  private final int faults;
  private final StretchFile file;
  private final Map<Integer, StretchMessage> digestsAsked = new TreeMap<>();
  private final Map<Integer, StretchMessage> stretchesAsked = new TreeMap<>();
  private final long[] nextAnswerAt;
  private final ChainMender mender;
  private final StretchSealer sealer;
  private final IntPredicate heard;
  private final Map<Integer, Long> roundsAsked = new TreeMap<>();

  /** For each stretch that is damaged here, the damaged copies that peers have sent. */
  private final Map<Integer, Map<Integer, byte[]>> damagedCopies = new HashMap<>();

  /** Each peer's latest digests. */
  private final Map<Integer, StretchMessage> claims = new TreeMap<>();

  private int next;
  private int source;
  private int count = 2;
  private @Nullable Question awaited;
  private long repeatAt;
  private long timeout = LEAST_TIMEOUT_MS;
  private long lookAt = Timing.NEVER;
  private long lookGap = LOOK_MS;
  private long repairAt = -Timing.NEVER;
  private long stuckSince = Timing.NEVER;
  private long mendAt = -Timing.NEVER;

  StretchExchange(
      int self,
      Membership members,
      StretchFile file,
      ChainMender mender,
      StretchSealer sealer,
      IntPredicate heard) {
    this.heard = heard;
    this.sealer = sealer;
    this.others = members.others(self);
    this.faults = members.faults();
    this.file = file;
    this.mender = mender;
    nextAnswerAt = new long[members.size() + 1];
    Arrays.fill(nextAnswerAt, -Timing.NEVER);
  }

  void receive(int from, StretchMessage message, long now) {
    switch (message.kind()) {
      case ASK_DIGESTS -> digestsAsked.put(from, message);
      case ASK_STRETCHES -> stretchesAsked.put(from, message);
      case DIGESTS -> {
        claims.put(from, message);
        requireSameHistory(message.first());
      }
      case STRETCHES -> take(from, message, now);
      case ASK_BLOCK_REMAINS ->
          roundsAsked.put(from, ByteBuffer.wrap(message.parts().getFirst()).getLong());
      case BLOCK_REMAINS -> mender.offer(from, message.parts());
      case ASK_SIGNATURE, SIGNATURE, ASK_SEAL, SEAL -> sealer.receive(from, message);
    }
  }

  /**
   * A restore cuts the log into other stretches, and no later one can then follow this folder's.
   */
  private void requireSameHistory(int number) {
    Digest own = file.digest(number);
    Digest theirs = agreed(number);
    if (own != null && theirs != null && !theirs.equals(own)) {
      throw new IllegalStateException(
          "the other replicas hold another history. " + KeptEntries.AFTER_A_RESTORE);
    }
  }

  /**
   * Answers and asks.
   *
   * @param behind whether peers may hold stretches that this replica lacks
   * @return when to run again at the latest
   */
  long step(long now, boolean behind, Outbox outbox) {
    next = file.firstAbsent(next);
    long answerAt = answer(now, outbox);
    if (now >= mendAt) {
      mendAt = now + LOOK_MS;
      mendBlocks(outbox);
      boolean stuck =
          behind
              && agreed(next) == null
              && Arrays.stream(others).anyMatch(peer -> claim(peer, next) != null);
      stuckSince = stuck ? Math.min(stuckSince, now) : Timing.NEVER;
      sealer.step(next, now - stuckSince >= SEAL_AFTER_MS, outbox);
    }
    if (awaited != null) {
      followUp(awaited, now, outbox);
    }
    if (awaited == null) {
      ask(now, outbox);
    }
    lookGap = behind && peersLackTheNext() ? lookGap : LOOK_MS;
    lookAt = behind ? Math.min(lookAt, now + lookGap) : Timing.NEVER;
    if (awaited == null && now >= lookAt) {
      lookGap = Math.min(2 * lookGap, SLOWEST_LOOK_MS);
      lookAt = now + lookGap;
      byte[] question =
          new StretchMessage(Kind.ASK_DIGESTS, next, StretchMessage.MAX_COUNT, List.of()).encode();
      Arrays.stream(others).forEach(peer -> outbox.send(peer, question));
    }
    return Math.min(answerAt, now + LOOK_MS);
  }

  /** Whether more than f peers are heard, and none claims it. One that has none does not answer. */
  private boolean peersLackTheNext() {
    return Arrays.stream(others).filter(heard).count() > faults
        && Arrays.stream(others).allMatch(peer -> claim(peer, next) == null);
  }

  private void followUp(Question question, long now, Outbox outbox) {
    if (now >= question.askedAt() + timeout) {
      timeout = Math.min(2 * timeout, MOST_TIMEOUT_MS);
      moveOn();
    } else if (!heard.test(others[source])
        && Arrays.stream(others).anyMatch(heard.and(question.holders()))) {
      moveOn();
    } else if (now >= repeatAt) {
      send(question, now, outbox);
    }
  }

  private void mendBlocks(Outbox outbox) {
    roundsAsked.forEach(
        (peer, round) -> {
          List<byte[]> copies = mender.copiesOf(round);
          if (!copies.isEmpty()) {
            outbox.send(peer, new StretchMessage(Kind.BLOCK_REMAINS, 0, 0, copies).encode());
          }
        });
    roundsAsked.clear();
    mender.mend();
    BlockId wanted = mender.wanted();
    if (wanted != null) {
      byte[] round = ByteBuffer.allocate(Long.BYTES).putLong(wanted.round()).array();
      byte[] question = new StretchMessage(Kind.ASK_BLOCK_REMAINS, 0, 0, List.of(round)).encode();
      Arrays.stream(others).forEach(peer -> outbox.send(peer, question));
    }
  }

  private long answer(long now, Outbox outbox) {
    digestsAsked.forEach(
        (peer, asked) -> {
          // It begins with the last stretch that both should have, for the peer to compare.
          int first = Math.max(0, Math.min(asked.first(), next) - 1);
          StretchMessage answer =
              gather(
                  Kind.DIGESTS, new StretchMessage(asked.kind(), first, asked.count(), List.of()));
          if (!answer.parts().isEmpty()) {
            outbox.send(peer, answer.encode());
          }
        });
    digestsAsked.clear();
    long answerAt = Timing.NEVER;
    for (int peer : others) {
      StretchMessage asked = stretchesAsked.get(peer);
      if (asked != null && now < nextAnswerAt[peer]) {
        answerAt = Math.min(answerAt, nextAnswerAt[peer]);
      } else if (asked != null) {
        stretchesAsked.remove(peer);
        byte[] answer = gather(Kind.STRETCHES, asked).encode();
        nextAnswerAt[peer] = now + answer.length / BYTES_PER_MS;
        outbox.send(peer, answer);
      }
    }
    return answerAt;
  }

  private StretchMessage gather(Kind kind, StretchMessage asked) {
    List<byte[]> parts = new ArrayList<>();
    for (int bytes = 0; parts.size() < asked.count() && bytes < MAX_ANSWER_BYTES; ) {
      int number = asked.first() + parts.size();
      Digest digest = file.digest(number);
      byte[] part =
          digest == null ? null : kind == Kind.DIGESTS ? digest.bytes() : file.read(number);
      if (part == null) {
        byte[] remains = parts.isEmpty() && asked.count() == 1 ? file.remains(number) : null;
        Optional.ofNullable(remains).ifPresent(parts::add);
        break;
      }
      parts.add(part);
      bytes += part.length;
    }
    return new StretchMessage(kind, asked.first(), 0, parts);
  }

  private void ask(long now, Outbox outbox) {
    List<Integer> lost = file.lost();
    int agreed = 0;
    while (agreed < count && agreed(next + agreed) != null) {
      agreed++;
    }
    if (!lost.isEmpty() && now >= repairAt && others.length > 0) {
      repairAt = now + LOOK_MS;
      request(lost.get((int) (now / LOOK_MS % lost.size())), 1, _ -> true, now, outbox);
    } else if (agreed > 0) {
      request(next, agreed, this::hasNext, now, outbox);
    }
  }

  private boolean hasNext(int peer) {
    return Objects.equals(claim(peer, next), agreed(next));
  }

  /** Keeps the source if it is such a peer, or else takes the next that is, if there is one. */
  private boolean turnTo(IntPredicate suits) {
    for (int tried = 0; tried < others.length; tried++) {
      if (suits.test(others[source])) {
        return true;
      }
      source = (source + 1) % others.length;
    }
    return false;
  }

  private void request(int first, int wanted, IntPredicate holders, long now, Outbox outbox) {
    if (turnTo(heard.and(holders)) || turnTo(holders)) {
      var message = new StretchMessage(Kind.ASK_STRETCHES, first, wanted, List.of());
      awaited = new Question(message, now, holders);
      send(awaited, now, outbox);
    }
  }

  private void send(Question question, long now, Outbox outbox) {
    repeatAt = now + REPEAT_MS;
    outbox.send(others[source], question.message().encode());
  }

  /** A late answer, from a source that was given up, is as good as any. */
  private void take(int from, StretchMessage answer, long now) {
    Question question =
        awaited != null && from == others[source] && answer.first() == awaited.message().first()
            ? awaited
            : null;
    int taken = 0;
    for (byte[] part : answer.parts()) {
      int number = answer.first() + taken;
      Digest known = file.digest(number);
      byte[] remains = question != null ? file.remains(number) : null;
      byte[] stretch =
          remains == null || known == null ? part : merge(number, remains, from, part, known);
      if (!Objects.equals(StretchFile.digestOf(stretch), known != null ? known : agreed(number))) {
        break;
      }
      file.add(stretch);
      damagedCopies.remove(number);
      taken++;
    }
    if (taken > 0) {
      file.sync();
    }
    if (question != null) {
      awaited = null;
      long waited = now - question.askedAt();
      timeout = Math.clamp(3 * waited, LEAST_TIMEOUT_MS, MOST_TIMEOUT_MS);
      boolean full =
          taken >= count
              || agreed(answer.first() + taken) == null
              || answer.parts().stream().mapToLong(part -> part.length).sum() >= MAX_ANSWER_BYTES;
      if (taken == 0 || taken < answer.parts().size() || !full || waited > PROMPT_MS) {
        moveOn();
      } else if (taken >= count) {
        count = Math.min(2 * count, StretchMessage.MAX_COUNT);
      }
    }
  }

  /** Returns the stretch if this copy completes it, and otherwise the copy. */
  private byte[] merge(int number, byte[] own, int from, byte[] copy, Digest known) {
    Map<Integer, byte[]> theirs = damagedCopies.computeIfAbsent(number, _ -> new TreeMap<>());
    theirs.put(from, copy);
    List<byte[]> copies = Stream.concat(Stream.of(own), theirs.values().stream()).toList();
    return CopyMerger.of(copies, whole -> StretchFile.digestOf(whole).equals(known)).orElse(copy);
  }

  private void moveOn() {
    awaited = null;
    count = Math.ceilDiv(count, 2);
    source = (source + 1) % others.length;
  }

  /** The digest that more than f peers give for a stretch, or else have signed. */
  private @Nullable Digest agreed(int number) {
    Map<Digest, Integer> votes = new HashMap<>();
    for (int peer : claims.keySet()) {
      Digest digest = claim(peer, number);
      if (digest != null && votes.merge(digest, 1, Integer::sum) > faults) {
        return digest;
      }
    }
    return sealer.proven(number);
  }

  private @Nullable Digest claim(int peer, int number) {
    StretchMessage claim = claims.get(peer);
    return claim == null || number < claim.first() || number >= claim.first() + claim.parts().size()
        ? null
        : Digest.of(claim.parts().get(number - claim.first()));
  }
}
