package org.quorate.voter.member;

import static org.quorate.protocol.line.CastingLimits.BEAT_SLACK;
import static org.quorate.protocol.line.CastingLimits.FIRST_BEAT;
import static org.quorate.protocol.line.CastingLimits.LEAST_PATIENCE;
import static org.quorate.protocol.line.CastingLimits.LONGEST_ABSENCE;
import static org.quorate.protocol.line.CastingLimits.LONGEST_ROUND_TRIP;
import static org.quorate.protocol.line.CastingLimits.PATIENT_ROUND_TRIPS;
import static org.quorate.protocol.line.CastingLimits.PROBE_MOVING;
import static org.quorate.protocol.line.CastingLimits.PROBE_STALLED;
import static org.quorate.protocol.line.CastingLimits.PROOF_DUE;
import static org.quorate.protocol.line.CastingLimits.READERS_PATIENCE;
import static org.quorate.protocol.line.CastingLimits.SHORTEST_ABSENCE;
import static org.quorate.protocol.line.CastingLimits.TICK;
import static org.quorate.voter.member.Ask.NEVER;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.protocol.line.Beat;
import org.quorate.voter.member.Observer.Delay;

/**
 * Something that a member needs from any one of several nodes. She holds one place, and more only
 * while she doubts the first. Her new places keep to the pace in her {@link Standing}. She never
 * gives up.
 *
 * <p>The caller makes one call at a time.
 */
public abstract sealed class Errand<P extends Place> permits BallotMaker, Posting {
  final World world;
  final World.Sizes sizes;
  final Standing standing;
  final int member;

  /** The older first. */
  final List<P> places = new ArrayList<>(2);

  /** Places that she no longer counts on or hangs up on, since each may yet serve her. */
  final List<P> parked = new ArrayList<>(0);

  final Reserves<P> reserves;

  final Set<Integer> sayEarly = new HashSet<>();
  private final Siblings siblings;
  private final Set<Integer> sayLate = new HashSet<>();

  private int leastPatience;
  private int patience;
  private long wakeAt = NEVER;
  private boolean ended;

  Errand(World world, Standing standing, int member, int mostCalls) {
    this.world = world;
    this.sizes = world.sizes();
    this.standing = standing;
    this.member = member;
    reserves = new Reserves<>(world);
    siblings = new Siblings(world, mostCalls);
    leastPatience = patienceOn(world.roundTrip());
    patience = leastPatience;
  }

  /** A live node that holds her request may say nothing until its first beat. */
  private static int patienceOn(int roundTrip) {
    int way = PATIENT_ROUND_TRIPS * Math.min(roundTrip, LONGEST_ROUND_TRIP);
    return Math.max(LEAST_PATIENCE, way + FIRST_BEAT + TICK);
  }

  /** How many of the nodes that she tries are sure to include an honest one. */
  abstract int enoughNodes();

  /** Whether nothing that she needs soon depends on her requests. */
  boolean hasTime() {
    return false;
  }

  /** Until when she starts no request, because one needs her whole link. */
  long linkTakenUntil() {
    return 0;
  }

  /** Whether a verdict in answer to this request ends the errand. */
  boolean maySettle(Ask ask) {
    return true;
  }

  /** Takes a new place, or has an old one ask a new node. It costs one connection. */
  abstract void connect();

  /** Whether a place can go no further without a new connection. */
  abstract boolean needsConnection();

  /** When she next turns to other servers without waiting out her patience. */
  abstract long hedgeAt();

  abstract void hedge();

  /** The server shows that it holds her at this place. */
  abstract void held(P place);

  abstract void take(P place, Ask ask, Answer answer);

  /** One of the {@link Siblings} of a process that said nothing has answered this call. */
  abstract void found(Ask call, Answer answer);

  /** Call it to begin, and then as {@link World#wakeAt} asks. */
  public final void wake() {
    long now = world.now();
    boolean overslept = wakeAt != NEVER && now - wakeAt > leastPatience;
    wakeAt = NEVER;
    for (P place : allPlaces()) {
      Ask ask = place.ask;
      if (ask == null) {
        continue;
      }
      if (overslept) {
        ask.excuse(now);
      }
      if (now >= failsAt(place)) {
        world.cancel(ask);
        finish(place, ask, new Answer.Failed());
      }
    }
    proceed();
  }

  /** Whether this request is to be sent again, if no reply has come. */
  public boolean repeats(Ask ask) {
    return false;
  }

  /** The request is on the wire. */
  public final void sent(Ask ask) {
    ask.sent(world.now());
    patience = standing.patience(leastPatience, world.now());
    proceed();
  }

  public final void beat(Ask ask, Beat beat) {
    P place = placeOf(ask);
    if (place != null) {
      hold(place, ask, beat);
      proceed();
    }
  }

  /** These authorities have lately signed that they hold requests like this one. */
  public final void vouched(Ask ask, Set<Integer> authorities) {
    P place = placeOf(ask);
    if (place != null) {
      ask.vouching.addAll(authorities);
      held(place);
      proceed();
    }
  }

  /** The answer has come, and her device is checking it. */
  public final void landed(Ask ask) {
    ask.landed(world.now());
  }

  public final void answered(Ask ask, Answer answer) {
    boolean isSibling = siblings.answered(ask);
    if (!(answer instanceof Answer.Failed)) {
      siblings.heardFrom(ask.to);
      if (isSibling) {
        found(ask, answer);
      }
    }
    P place = placeOf(ask);
    if (place == null) {
      if (isSibling || reserves.answered(ask, answer)) {
        proceed();
      }
      return;
    }
    if (answer instanceof Answer.ComeBack(Beat beat) && ask.question instanceof Ask.Open) {
      hold(place, ask, beat);
      ask.landed(world.now());
      place.returnAt = world.now() + Math.clamp(beat.returnIn(), SHORTEST_ABSENCE, LONGEST_ABSENCE);
    } else {
      finish(place, ask, answer);
    }
    proceed();
  }

  /** She walks away, or has what she came for. */
  public final void end() {
    ended = true;
    allPlaces().forEach(this::leave);
    reserves.hangUp();
    siblings.callOff();
  }

  final void ask(P place, Peer to, Ask.Question question) {
    stopAsking(place);
    place.ask = new Ask(to, question);
    world.send(place.ask);
    if (!place.hasSpoken) {
      siblings.plan(to, allowedSilence());
    }
  }

  /** Says hello there, in case she needs it. */
  final void reserve(P place) {
    reserves.sayHello(place);
    siblings.plan(place.peer, allowedSilence());
  }

  private int allowedSilence() {
    return hasTime() ? Math.max(patience, READERS_PATIENCE) : patience;
  }

  final void enter(P place, Ask.Question question) {
    add(place);
    ask(place, place.peer, question);
  }

  /** Adds a place. If she has several, it takes the place of the newest. */
  final void add(P place) {
    if (places.size() >= 2) {
      leave(places.getLast());
    }
    places.add(place);
  }

  void leave(P place) {
    stopAsking(place);
    places.remove(place);
    parked.remove(place);
  }

  /** A copy, with those that are parked last. */
  final List<P> allPlaces() {
    List<P> all = new ArrayList<>(places);
    all.addAll(parked);
    return all;
  }

  long failsAt(P place) {
    return place.ask == null ? NEVER : place.ask.failsAt();
  }

  final @Nullable P otherThan(P place) {
    return places.size() < 2 ? null : places.get(1 - places.indexOf(place));
  }

  /** When she stops believing a place, for its silence, its broken quote or its unproven line. */
  final long doubtAt(P place) {
    Ask ask = place.ask;
    if (ask == null) {
      return NEVER;
    }
    int allowed = allowedSilence();
    return Math.min(
        unprovenAt(place),
        place.returnAt != NEVER ? ask.brokenAt() : ask.doubtAt(allowed, standing.isWaiting()));
  }

  final long unprovenAt(P place) {
    Ask ask = place.ask;
    return ask != null && place.owesProof && (ask.isAwaited() || place.returnAt != NEVER)
        ? ask.unprovenAt(sizes.threshold())
        : NEVER;
  }

  /** When a place has let her down: she doubts it, or its first beat is late. */
  final long letDownAt(P place) {
    return place.ask == null
        ? NEVER
        : Math.min(doubtAt(place), place.ask.missedAt(place.beatsWithin));
  }

  /**
   * Fits her patience to a round trip that took this long, and gives what she now allows for one. A
   * liar cannot stretch that far.
   */
  final int allowFor(int measured) {
    int known = world.roundTrip();
    int allowed = Math.max(known, Math.min(measured, patienceOn(known) / 2));
    leastPatience = patienceOn(allowed);
    return allowed;
  }

  /** How soon a beat that is sent at once should come, on an open connection. */
  static int beatsWithin(int roundTrip) {
    return roundTrip + Math.max(BEAT_SLACK, roundTrip / 2);
  }

  /** How soon after that beat the answer or a proof should come. */
  static int provesWithin(int beatsWithin) {
    return Math.max(PROOF_DUE, 2 * beatsWithin);
  }

  /** When she wants to try another node as well, if only because the line is long. */
  final long probeAt(P place) {
    Ask ask = place.ask;
    return ask == null || place.heldSince == NEVER
        ? doubtAt(place)
        : Math.min(
            doubtAt(place), place.heldSince + (ask.isMoving() ? PROBE_MOVING : PROBE_STALLED));
  }

  /** A probe has shown her a second line, so her wait for the next probe begins. */
  final void probed(P older) {
    if (older.heldSince != NEVER) {
      older.heldSince = world.now();
    }
  }

  /** Makes the connections that are due, and sets her alarm. */
  final void proceed() {
    long now = world.now();
    while (!ended && now >= hedgeAt()) {
      hedge();
    }
    if (!ended && now >= connectAt()) {
      spendTry();
      connect();
    }
    for (P place : places) {
      if (place.ask != null && now >= place.returnAt) {
        place.returnAt = NEVER;
        place.ask = place.ask.again();
        world.send(place.ask);
      }
    }
    if (places.stream().anyMatch(at -> at.hasSpoken && at.isReliedOn && now < doubtAt(at))) {
      siblings.callOff();
    }
    long next = ended ? NEVER : Math.min(hedgeAt(), connectAt());
    next = Math.min(next, siblings.proceed(patience));
    for (P place : allPlaces()) {
      next = Math.min(next, Math.min(place.returnAt, failsAt(place)));
    }
    next = Math.max(next, now);
    if (next < wakeAt) {
      wakeAt = next;
      world.wakeAt(next);
    }
  }

  final void spendTry() {
    standing.spend(world, enoughNodes(), patience);
  }

  private long connectAt() {
    long at = Math.max(standing.nextTryAt(world), linkTakenUntil());
    if (!needsConnection()) {
      for (P place : places) {
        at = place.isReliedOn ? Math.max(at, probeAt(place)) : at;
      }
    }
    return at;
  }

  private void hold(P place, Ask ask, Beat beat) {
    ask.beat(beat, world.now(), place.beatsWithin, place.provesWithin);
    place.hasSpoken = true;
    siblings.heardFrom(ask.to);
    if (ask.isHeld()) {
      place.heldSince = Math.min(place.heldSince, world.now());
    }
    held(place);
    if (!places.contains(place) || !ask.isHeld()) {
      return;
    }
    switch (beat.cause()) {
      case WORK -> {}
      case CROWD -> world.delayed(Delay.IN_LINE, beat.quote());
      case AUTHORITIES -> world.delayed(Delay.TOO_FEW_AUTHORITIES, beat.quote());
      case BOARD -> world.delayed(Delay.BOARD_IS_SLOW, beat.quote());
      case EARLY -> outOfHours(sayEarly, ask.to, Delay.AUTHORITIES_SAY_EARLY);
      case LATE -> outOfHours(sayLate, ask.to, Delay.AUTHORITIES_SAY_CLOSED);
    }
  }

  /** She is told only what t authorities have said, since one of them is honest. */
  final void outOfHours(Set<Integer> saying, Peer peer, Delay delay) {
    if (peer.isAuthority()) {
      saying.add(peer.number());
    }
    if (saying.size() >= sizes.threshold()) {
      world.delayed(delay, Beat.NOT_MOVING);
    }
  }

  final void finish(P place, Ask ask, Answer answer) {
    place.hasSpoken |= !(answer instanceof Answer.Failed);
    place.ask = null;
    stopAsking(place);
    if (answer instanceof Answer.Settled(Verdict verdict) && maySettle(ask)) {
      settle(verdict);
    } else {
      take(place, ask, answer);
    }
  }

  final void settle(Verdict verdict) {
    end();
    world.settled(verdict);
  }

  private void stopAsking(P place) {
    if (place.ask != null) {
      world.cancel(place.ask);
    }
    place.ask = null;
    place.heldSince = NEVER;
    place.returnAt = NEVER;
  }

  private @Nullable P placeOf(Ask ask) {
    for (P place : allPlaces()) {
      if (ask.equals(place.ask)) {
        return place;
      }
    }
    return null;
  }
}
