package org.quorate.voter.visit;

import static org.quorate.voter.visit.MemberTimes.CROWD;
import static org.quorate.voter.visit.MemberTimes.LEAST_ROUND_TRIP;
import static org.quorate.voter.visit.MemberTimes.LIGHTS_LAG;
import static org.quorate.voter.visit.MemberTimes.LIGHTS_WAIT;
import static org.quorate.voter.visit.MemberTimes.LONGEST_ROUND_TRIP;
import static org.quorate.voter.visit.MemberTimes.READING_GAP;
import static org.quorate.voter.visit.MemberTimes.UNHEARD_LIFE;
import static org.quorate.voter.visit.MemberTimes.WATCH_GAP;
import static org.quorate.voter.visit.Try.NEVER;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.protocol.lights.LightFile;
import org.quorate.protocol.lights.LightView;
import org.quorate.voter.visit.Observer.Delay;

/**
 * Something that a member needs from any one of several nodes. It has one rule for trying another:
 * <b>when all her tries are overdue, she starts one more.</b> She never gives up.
 *
 * <ul>
 *   <li>An overdue try runs on, since its node may be only slow.
 *   <li>A node's first word ends her tries that have had none. Later words end nothing, so a liar
 *       can spoil one honest try for each of its own at most.
 *   <li>Load lengthens what she allows only as far as t authorities' lights prove it.
 * </ul>
 *
 * <p>The caller makes one call at a time, and begins with {@link #wake}.
 */
public abstract sealed class Task permits SealTask, PostTask {
  private static final long LONG_AGO = Long.MIN_VALUE / 2;

  final Surroundings outside;
  final Surroundings.Election election;
  final Kept kept;
  final LightView lights;

  /** Those that have no answer yet, the oldest first. */
  final List<Try> tries = new ArrayList<>(2);

  private long lightsAskedAt = LONG_AGO;
  private long lightsReadAt = LONG_AGO;
  private long lightsAwaitedUntil;
  private boolean isReadingLights;
  private boolean isSiteLost;
  private long neededAt = LONG_AGO;
  private long heardAt = LONG_AGO;
  private long wakeAt = NEVER;
  private boolean ended;

  Task(Surroundings outside, Kept kept, LightView lights) {
    this.outside = outside;
    this.election = outside.election();
    this.kept = kept;
    this.lights = lights;
  }

  /** Does what needs no new node, and gives the next time at which there is more of that. */
  abstract long update(long now);

  /** Whether she awaits anything from the nodes. */
  abstract boolean hasNeed();

  /** When a try that has left is overdue, not counting load. */
  abstract long dueAt(Try sent, long now);

  /** When it is overdue whatever the load. */
  long latestDueAt(Try sent, long now) {
    return NEVER;
  }

  /** Starts one more try if she may, and gives the earliest time at which to ask again. */
  abstract long tryAnother(long now);

  /** Takes a try's answer, or null if it ended with none. */
  abstract void take(Try ended, @Nullable Answer answer);

  /** She has read the lights, or failed to. */
  abstract void sawLights(long now);

  /** Whether she may soon need the lights, though she awaits nothing just now. */
  abstract boolean keepsWatch();

  /** Call it to begin, and then as {@link Surroundings#wakeAt} asks. */
  public final void wake() {
    wakeAt = NEVER;
    proceed();
  }

  /**
   * The file is null if the site gave none. A site that answers at all shows that she is online.
   */
  public final void lightsRead(@Nullable LightFile file, boolean siteAnswered) {
    isReadingLights = false;
    lightsReadAt = outside.now();
    lightsAwaitedUntil = 0;
    if (file != null) {
      lights.take(file, outside.now());
    }
    if (isSiteLost && siteAnswered) {
      startGapsAfresh();
    }
    isSiteLost = !siteAnswered;
    if (!ended) {
      sawLights(outside.now());
      proceed();
    }
  }

  /** Her device says that it is back online. Nothing that she sent before can be counted on. */
  public final void online() {
    leave(one -> !one.isHeard);
    tries.forEach(one -> one.isWrittenOff = true);
    startGapsAfresh();
    proceed();
  }

  /** The request has left her device. */
  public final void sent(Try request) {
    request.sentAt = outside.now();
    proceed();
  }

  /**
   * The node holds the request, or still does. One that is not {@code working} lacks the masks or
   * the board.
   */
  public final void acked(Try request, boolean working) {
    request.acks++;
    request.lastAckAt = outside.now();
    if (tries.contains(request) && request.ackedAt == NEVER) {
      request.ackedAt = outside.now();
      request.isWrittenOff = !working;
      hear(request, working);
      proceed();
    }
  }

  /** The answer has come, and her device is checking it. */
  public final void landed(Try request) {
    request.hasLanded = true;
  }

  /** The answer, once her device has checked it. */
  public final void answered(Try request, Answer answer) {
    if (tries.remove(request)) {
      hear(request, isProgress(answer));
      take(request, answer);
      proceed();
    }
  }

  /** The connection failed, and no answer will come. */
  public final void lost(Try request) {
    if (tries.remove(request)) {
      take(request, null);
      proceed();
    }
  }

  /** She walks away, or has what she came for. */
  public void end() {
    ended = true;
    leave(_ -> true);
  }

  /** Starts what is due, and sets her alarm. */
  final void proceed() {
    long now = outside.now();
    for (Try one : List.copyOf(tries)) {
      if (now >= one.endsAt() && leave(one::equals)) {
        take(one, null);
      }
    }
    if (ended) {
      return;
    }
    long next = update(now);
    next = Math.min(next, watchLights(now));
    while (!ended && hasNeed()) {
      long at = Math.max(allOverdueAt(now), lightsAwaitedUntil);
      at = at > now ? at : tryAnother(now);
      if (at > now) {
        next = Math.min(next, at);
        break;
      }
    }
    for (Try one : tries) {
      next = Math.min(next, one.endsAt());
    }
    if (!ended && next < wakeAt) {
      wakeAt = next;
      outside.wakeAt(next);
    }
  }

  private long allOverdueAt(long now) {
    long all = 0;
    for (Try one : tries) {
      all = Math.max(all, overdueAt(one, now));
    }
    return all;
  }

  private long overdueAt(Try one, long now) {
    if (one.sentAt == NEVER || one.hasLanded) {
      return NEVER;
    }
    int number = one.to.number();
    if (one.isWrittenOff || (one.to.isAuthority() && lights.isOut(number, now))) {
      return 0;
    }
    if (one.to.isAuthority() && lights.isFresh(now)) {
      int server = serverOf(one.to);
      int load = load(one, server, now);
      // She is ahead of a newcomer. So if a line has gone and she is not served, she is not in it.
      long asNewcomer = now - one.sentAt + load + LIGHTS_LAG;
      long allowed = Math.max(load, Math.min(one.forLoad, asNewcomer));
      // A server that has stopped loses its light long before busy peers name it.
      one.forLoad = lights.isLit(number, server, now) ? (int) allowed : 0;
    }
    return Math.min(dueAt(one, now) + one.forLoad, latestDueAt(one, now));
  }

  private int serverOf(Peer peer) {
    List<Integer> servers = outside.servers(peer.number());
    return servers.get(peer.index() % servers.size());
  }

  private int load(Try one, int server, long now) {
    int proven = lights.provenWait(now);
    if (proven == 0) {
      return 0;
    }
    int line = lights.line(one.to.number(), server, now);
    // Once it has let her in, its own line is no reason to be slower than the others.
    line = one.isHeard ? Math.min(line, lights.provenLine(now)) : line;
    return Math.min(2 * line + LIGHTS_LAG, 2 * proven);
  }

  /** Reads the lights if that is due, and says when it next is. */
  private long watchLights(long now) {
    neededAt = hasNeed() ? now : neededAt;
    boolean isClose = hasNeed() || (keepsWatch() && now - neededAt < READING_GAP);
    long at = lightsAskedAt + (isClose ? WATCH_GAP : READING_GAP);
    if (isReadingLights || now < at) {
      return isReadingLights ? NEVER : at;
    }
    if (now - lightsReadAt > LIGHTS_LAG && tries.isEmpty()) {
      lightsAwaitedUntil = now + way(Try.Way.IN_LINE) + LIGHTS_WAIT;
    }
    lightsAskedAt = now;
    isReadingLights = true;
    outside.readLights();
    return NEVER;
  }

  private void hear(Try request, boolean isProgress) {
    heardAt = outside.now();
    rotationOf(request.to).answeredBy(request.to);
    boolean isFirst = !request.isHeard;
    request.isHeard = true;
    request.forLoad = isFirst ? 0 : request.forLoad;
    if (isFirst && isProgress) {
      leave(one -> !one.isHeard && !one.hasLanded);
    }
  }

  private static boolean isProgress(Answer answer) {
    return answer instanceof Answer.Greeted
        || answer instanceof Answer.Masks
        || answer instanceof Answer.NoBallot
        || answer instanceof Answer.Settled;
  }

  abstract Rotation rotationOf(Peer node);

  private void startGapsAfresh() {
    List.of(kept.sealers, kept.carriers, kept.replicas).forEach(Rotation::startAfresh);
  }

  final Try start(Try request) {
    tries.add(request);
    outside.send(request);
    return request;
  }

  /** Ends those tries, and says whether there were any. */
  final boolean leave(Predicate<Try> which) {
    List<Try> left = tries.stream().filter(which).toList();
    tries.removeAll(left);
    left.forEach(outside::cancel);
    return !left.isEmpty();
  }

  final void settle(Verdict verdict) {
    end();
    outside.settled(verdict);
  }

  /** She never has two tries at one organisation that both await its first word. */
  final boolean awaitsWordOf(boolean isAuthority, int number) {
    return tries.stream()
        .anyMatch(
            one ->
                !one.isHeard && one.to.isAuthority() == isAuthority && one.to.number() == number);
  }

  /** She turns to that authority. This gives the server. */
  final Peer turnToServer(int authority, Rotation rotation, long now) {
    List<Integer> servers = outside.servers(authority);
    int usual = servers.indexOf(lights.server(authority, now));
    return Peer.server(
        authority, rotation.turnTo(authority, usual, lights.isFresh(now), servers.size()));
  }

  final Peer turnToWorker(int replica) {
    int workers = outside.workers(replica);
    int usual = (int) (kept.place * workers);
    return Peer.worker(replica, kept.replicas.turnTo(replica, usual, false, workers));
  }

  /** The ms that such a request and its answer spend on the way. */
  final int way(Try.Way way) {
    int roundTrip = Math.clamp(outside.roundTrip(), LEAST_ROUND_TRIP, LONGEST_ROUND_TRIP);
    return way.trips * roundTrip;
  }

  final boolean isCrowded(long now) {
    return lights.provenWait(now) >= CROWD;
  }

  /**
   * Tells her of this, unless nothing answers her at all. Her own link is then the likely cause.
   */
  final void blame(Delay cause, long now) {
    boolean isCutOff = isSiteLost && now - heardAt > UNHEARD_LIFE;
    outside.delayed(isCutOff ? Delay.NO_CONNECTION : cause, Observer.NO_QUOTE);
  }
}
