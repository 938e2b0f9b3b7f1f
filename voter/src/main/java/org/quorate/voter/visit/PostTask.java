package org.quorate.voter.visit;

import static org.quorate.boardclient.health.UnfinishedStatus.PROCESSES_AT_ONCE;
import static org.quorate.protocol.line.CastingLimits.ACKS;
import static org.quorate.protocol.line.CastingLimits.ACK_GAP;
import static org.quorate.voter.visit.MemberTimes.ACK;
import static org.quorate.voter.visit.MemberTimes.FIRST_GAP;
import static org.quorate.voter.visit.MemberTimes.LOOK_UP;
import static org.quorate.voter.visit.MemberTimes.RECEIPT;
import static org.quorate.voter.visit.MemberTimes.SEARCH_GAP;
import static org.quorate.voter.visit.MemberTimes.STEP;
import static org.quorate.voter.visit.Try.NEVER;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.protocol.lights.LightView;
import org.quorate.voter.visit.Observer.Delay;
import org.quorate.voter.visit.Try.Way;

/**
 * A member's way to the board's verdict on her ballot, or on whether she has one. A certified entry
 * settles it, whoever brings it. A replica's own word counts once f + 1 have given it, and an
 * authority's never does.
 *
 * <p>She asks one kind of node, and the other kind only once more of the first have failed her than
 * may fail. A node that holds her post has not failed her, so a slow board draws nobody to the
 * replicas.
 */
public final class PostTask extends Task {
  /** The slowest uplink that she allows for, in bytes a millisecond: 40 kbit/s. */
  private static final int SLOWEST_UPLINK = 5;

  private final Ask ask;
  private final int ballotBytes;
  private final boolean prefersAuthorities;

  /** The kind of word that each replica has given. It is not asked again. */
  private final Map<Integer, Class<?>> said = new HashMap<>(0);

  /** The organisations of the preferred kind whose try has ended with no verdict. */
  private final Set<Integer> failed = new HashSet<>(0);

  /** Those that answered her search, and so got her post. The next one's answer ends that try. */
  private final Set<Integer> found = new HashSet<>(0);

  private @Nullable Peer sealer;
  private boolean hasBegun;
  private int unansweredTries;
  private int turns;
  private boolean wasLastPreferred;

  private PostTask(
      Surroundings outside, Kept kept, LightView lights, int ballotBytes, boolean authorities) {
    super(outside, kept, lights);
    this.ballotBytes = ballotBytes;
    ask = ballotBytes < 0 ? new Ask.LookUp() : new Ask.Post();
    prefersAuthorities = authorities;
    kept.sayClosed.forEach(replica -> said.put(replica, Verdict.Closed.class));
  }

  /** Posts through authorities: first her sealer, if she has just made the ballot there. */
  public static PostTask through(
      Surroundings outside, Kept kept, LightView lights, int ballotBytes, @Nullable Peer sealer) {
    PostTask task = new PostTask(outside, kept, lights, ballotBytes, true);
    task.sealer = sealer;
    return task;
  }

  /** Posts to replicas, beginning with this one. */
  public static PostTask direct(
      Surroundings outside, Kept kept, LightView lights, int ballotBytes, int replica) {
    kept.replicas.offerFirst(replica);
    return new PostTask(outside, kept, lights, ballotBytes, false);
  }

  /** Asks replicas whether she has voted, beginning with this one. */
  public static PostTask lookUp(Surroundings outside, Kept kept, LightView lights, int replica) {
    return direct(outside, kept, lights, -1, replica);
  }

  @Override
  long update(long now) {
    if (sealer != null && !hasBegun) {
      kept.carriers.turnTo(sealer, lights.isFresh(now));
      kept.carriers.spend(now, outside::draw);
      start(new Try(sealer, ask, Way.CONNECTED, false));
      hasBegun = true;
      unansweredTries = 1;
      wasLastPreferred = true;
    }
    return NEVER;
  }

  @Override
  boolean hasNeed() {
    return true;
  }

  @Override
  boolean keepsWatch() {
    return true;
  }

  @Override
  Rotation rotationOf(Peer node) {
    return node.isAuthority() ? kept.carriers : kept.replicas;
  }

  /** Each further node that holds her post makes it likelier that the board is the cause. */
  @Override
  long dueAt(Try sent, long now) {
    if (sent.ackedAt == NEVER) {
      return sent.sentAt + way(sent.way) + sent.forUpload + (sent.to.isAuthority() ? ACK : LOOK_UP);
    }
    long usual = lights.isFresh(now) ? lights.provenBoard(4 * RECEIPT / 5, now) * 5L / 4 : STEP;
    return Math.min(sent.ackedAt + usual * (holders() + 1) / 2, silentAt(sent));
  }

  /** When an authority that holds her post has missed its next ack. */
  private long silentAt(Try sent) {
    return sent.to.isAuthority() && sent.isHeld() && sent.acks < ACKS
        ? sent.lastAckAt + ACK_GAP + way(Way.CONNECTED) + ACK
        : NEVER;
  }

  @Override
  void sawLights(long now) {
    if (isBoardSlow(now)) {
      outside.delayed(Delay.BOARD_IS_SLOW, Observer.NO_QUOTE);
    }
  }

  @Override
  long tryAnother(long now) {
    long preferredAt = nextTryAt(prefersAuthorities, now);
    long otherAt = mayTurnToOthers(now) ? nextTryAt(!prefersAuthorities, now) : NEVER;
    if (now < Math.min(preferredAt, otherAt)) {
      return Math.min(preferredAt, otherAt);
    }
    // Once a replica has given its word, the others' words are the quickest way to a verdict.
    boolean other = prefersAuthorities && !said.isEmpty();
    wasLastPreferred = now >= preferredAt && !(now >= otherAt && (wasLastPreferred || other));
    if (wasLastPreferred == prefersAuthorities) {
      tryAuthorities(now);
    } else {
      tryReplica(now);
    }
    if ((prefersAuthorities ? kept.carriers : kept.replicas).isPastQuick()) {
      blame(Delay.BOARD_IS_SLOW, now);
    }
    return now;
  }

  private long nextTryAt(boolean authorities, long now) {
    Rotation rotation = authorities ? kept.carriers : kept.replicas;
    if (candidates(authorities, now).isEmpty()) {
      return NEVER;
    }
    return holders() > 0 || isCrowded(now) ? rotation.nextTryAt() : rotation.nextTryAt(SEARCH_GAP);
  }

  private List<Integer> candidates(boolean authorities, long now) {
    if (!authorities) {
      return kept.replicas.among(r -> !said.containsKey(r) && !awaitsWordOf(false, r));
    }
    return ask instanceof Ask.Post
        ? lights.usable(kept.carriers.among(j -> !awaitsWordOf(true, j)), now)
        : List.of();
  }

  /** Silence counts as failure only while nobody holds her post, and no load explains it. */
  private boolean mayTurnToOthers(long now) {
    Set<Integer> failing = new HashSet<>(failed);
    boolean silenceCounts = holders() == 0 && !isLoadProven(now);
    if (silenceCounts) {
      failing.addAll(found);
    }
    for (Try one : tries) {
      boolean lacksBoard = one.ackedAt != NEVER && one.isWrittenOff;
      if (one.to.isAuthority() == prefersAuthorities && (lacksBoard || silenceCounts)) {
        failing.add(one.to.number());
      }
    }
    tries.stream()
        .filter(one -> one.isHeld() && one.to.isAuthority() == prefersAuthorities)
        .forEach(one -> failing.remove(one.to.number()));
    return failing.size() >= (prefersAuthorities ? election.enough() : election.faults() + 1);
  }

  /**
   * Sites fail together. So when her sealer is silent, and the lights show neither that nor a
   * crowd, she greets enough others to reach one that runs. Only the first to answer gets a copy.
   */
  private void tryAuthorities(long now) {
    boolean isBlind =
        sealer != null
            && turns == 0
            && (kept.carriers.isUnanswered(sealer.number())
                || tries.stream().anyMatch(one -> now >= silentAt(one)))
            && !lights.isOut(sealer.number(), now)
            && !isCrowded(now);
    List<Integer> next = candidates(true, now);
    for (int authority :
        next.subList(0, isBlind ? Math.clamp(election.enough() - 1, 1, next.size()) : 1)) {
      Peer server = turnToServer(authority, kept.carriers, now);
      leaveEarlierAt(server);
      start(
          new Try(server, isBlind || isSearching() ? new Ask.Hello(false) : ask, Way.FIRST, false));
      unansweredTries++;
    }
    kept.carriers.spend(now, outside::draw);
    turns++;
  }

  private void tryReplica(long now) {
    Peer first = turnToWorker(candidates(false, now).getFirst());
    leaveEarlierAt(first);
    leaveOlderCopiesAtReplicas();
    int workers = outside.workers(first.number());
    for (int i = 0; i < (isSearching() ? Math.min(workers, PROCESSES_AT_ONCE) : 1); i++) {
      Peer worker = Peer.worker(first.number(), (first.index() + i) % workers);
      start(new Try(worker, isSearching() ? new Ask.LookUp() : ask, Way.FIRST, false));
    }
    kept.replicas.spend(now, outside::draw);
    turns++;
    unansweredTries++;
  }

  /** Replicas have two copies of her ballot at most: the latest, and the one that she now sends. */
  private void leaveOlderCopiesAtReplicas() {
    List<Try> copies =
        tries.stream()
            .filter(one -> !one.to.isAuthority() && one.ask instanceof Ask.Post && !one.hasLanded)
            .toList();
    for (Try older : copies.subList(0, Math.max(0, copies.size() - 1))) {
      leave(older::equals);
      take(older, null);
    }
  }

  /** A post that an organisation holds runs on until her next try there. */
  private void leaveEarlierAt(Peer node) {
    leave(one -> one.to.isAuthority() == node.isAuthority() && one.to.number() == node.number());
  }

  /**
   * Whether so many tries in a row have had no answer that more copies would only fill her uplink.
   * She then makes the least request that a node answers, and posts to the first that does.
   */
  private boolean isSearching() {
    return unansweredTries >= election.enough() && holders() == 0;
  }

  @Override
  void take(Try ended, @Nullable Answer answer) {
    Peer node = ended.to;
    if (answer != null && !ended.ask.equals(ask)) {
      leave(one -> !one.isHeard);
      if (node.isAuthority() == prefersAuthorities) {
        found.add(node.number());
      }
      start(new Try(node, ask, Way.CONNECTED, false)).forUpload = ballotBytes / SLOWEST_UPLINK;
      return;
    }
    boolean isExcused = answer == null && isLoadProven(outside.now());
    if (node.isAuthority() == prefersAuthorities && !isExcused) {
      failed.add(node.number());
    }
    if (answer instanceof Answer.Busy) {
      unansweredTries = 0;
    }
    if (answer instanceof Answer.Settled(Verdict verdict)) {
      settle(verdict);
    } else if (!node.isAuthority() && answer instanceof Answer.Refused(Verdict verdict)) {
      if (verdict instanceof Verdict.Closed) {
        kept.sayClosed.add(node.number());
      }
      if (isAgreed(node.number(), verdict.getClass())) {
        settle(verdict);
      }
    } else if (answer instanceof Answer.NoBallot && isAgreed(node.number(), answer.getClass())) {
      end();
      outside.notVoted();
    }
  }

  private boolean isAgreed(int replica, Class<?> word) {
    if (said.put(replica, word) == null) {
      kept.replicas.refund();
    }
    return said.values().stream().filter(word::equals).count() > election.faults();
  }

  private long holders() {
    return tries.stream().filter(Try::isHeld).count();
  }

  private boolean isLoadProven(long now) {
    return isCrowded(now) || isBoardSlow(now);
  }

  private boolean isBoardSlow(long now) {
    return lights.provenBoard(FIRST_GAP, now) > FIRST_GAP;
  }
}
