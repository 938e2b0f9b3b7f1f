package org.quorate.voter.member;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.protocol.line.CastingLimits;

/**
 * A member's way to the board's verdict on her ballot, or on whether she has one. A certified entry
 * settles it, whoever brings it. A replica's own word counts once f + 1 have given it, and a
 * sealer's never does.
 *
 * <p>She sleeps through a long gap only if a node holds her request, or has said that it is busy.
 * Otherwise she <em>searches</em>: she tries another replica and another carrier each second.
 */
public final class Posting extends Errand<Place> {
  /** Her open calls to siblings. The crowd waits for sessions, so these are few members' calls. */
  private static final int MOST_CALLS = 32;

  private final Ask.Question question;
  private final Turns replicas;
  private final Uplink uplink;

  /** The kind of word that each replica has given. It is not asked again. */
  private final Map<Integer, Class<?>> said = new HashMap<>();

  /** Siblings of silent processes that have answered. Her next tries go to them. */
  private final List<Peer> alive = new ArrayList<>(0);

  /** The carriers besides her sealer. */
  private List<Peer> others = List.of();

  private long hedgedAt = Ask.NEVER;
  private boolean hasCalledOff;

  /**
   * When the search may next try each kind of node. A refusal stops it until her next paced try.
   */
  private long carrierSearchAt = Ask.NEVER;

  private long replicaSearchAt = Ask.NEVER;
  private @Nullable Turns authorities;
  private boolean hasSpentATry;
  private boolean hasSearched;

  private @Nullable Peer sealer;
  private int roundTrip;
  private int beatsWithin;

  private Posting(World world, Standing standing, int member, Ask.Question question) {
    super(world, standing, member, MOST_CALLS);
    this.question = question;
    uplink = new Uplink(question instanceof Ask.Post ? world.ballotBytes() : 0);
    replicas = new Turns(sizes.replicas(), world.random());
    replicas.putLast(standing.askedReplicas());
    if (question instanceof Ask.Post) {
      replicaSearchAt = world.now() + CastingLimits.FIRST_CONNECTION_GAP;
    }
    standing.sayClosed().forEach(replica -> said.put(replica, Verdict.Closed.class));
  }

  /** Posts through her sealer, then through the other carriers, and last to replicas. */
  public static Posting through(World world, Standing standing, int member, Carriers carriers) {
    Posting posting = new Posting(world, standing, member, new Ask.Post());
    posting.sealer = carriers.sealer();
    posting.beatsWithin = carriers.beatsWithin();
    posting.others = carriers.others();
    posting.roundTrip = posting.allowFor(carriers.roundTrip());
    return posting;
  }

  /** Posts to the replicas, beginning with this one unless she has asked it before. */
  public static Posting direct(World world, Standing standing, int member, int replica) {
    return new Posting(world, standing, member, new Ask.Post()).from(replica);
  }

  public static Posting lookUp(World world, Standing standing, int member, int replica) {
    return new Posting(world, standing, member, new Ask.LookUp()).from(replica);
  }

  private Posting from(int replica) {
    if (!standing.askedReplicas().contains(replica)) {
      replicas.putFirst(replica);
    }
    return this;
  }

  @Override
  int enoughNodes() {
    return sizes.faults() + 1;
  }

  @Override
  boolean needsConnection() {
    return false;
  }

  @Override
  void connect() {
    restartSearch();
    if (sealer != null) {
      standing.waiveGap(world.now());
      postThrough(new Place(sealer), beatsWithin);
      sealer = null;
      return;
    }
    if (!places.isEmpty() && places.getFirst().heldSince != Ask.NEVER) {
      probed(places.getFirst());
    }
    // A search that has found a node to hold her request has done this try's work.
    boolean isDone = hasSearched && places.stream().anyMatch(this::holdsHer);
    hasSearched = false;
    if (!isDone) {
      askNextReplica(true);
    }
  }

  private boolean holdsHer(Place place) {
    return place.heldSince != Ask.NEVER && world.now() < doubtAt(place);
  }

  /**
   * It replaces her newest replica, and never a carrier, which keeps trying for her. The search
   * leaves the older replica alone, or a slow one would never answer.
   */
  private void askNextReplica(boolean isReliedOn) {
    Place place = new Place(takeAlive(false).orElseGet(this::nextWorker));
    standing.asks(place.peer.number());
    place.isReliedOn = isReliedOn;
    if (placesAt(false).size() >= (isReliedOn && !placesAt(true).isEmpty() ? 1 : 2)) {
      leave(placesAt(false).getLast());
    }
    places.add(place);
    approach(place);
  }

  /** On a slow {@link Uplink} she first makes the least request that the node answers. */
  private void approach(Place place) {
    ask(place, place.peer, uplink.isSlow() ? Siblings.leastQuestion(place.peer) : question);
    uplink.posted(world.now());
  }

  private void upload(Place place) {
    unheld().stream().filter(other -> !other.equals(place)).forEach(this::leave);
    reserves.hangUp();
    ask(place, place.peer, question);
    uplink.giveTo(place, world.now());
  }

  private List<Place> unheld() {
    return places.stream().filter(place -> place.heldSince == Ask.NEVER).toList();
  }

  @Override
  long linkTakenUntil() {
    return uplink.takenUntil();
  }

  @Override
  long failsAt(Place place) {
    return Math.max(super.failsAt(place), linkTakenUntil());
  }

  @Override
  boolean maySettle(Ask ask) {
    return ask.question.equals(question);
  }

  private Peer nextWorker() {
    int replica = replicas.next(r -> !said.containsKey(r) && !isAt(false, r));
    return Peer.worker(replica, replicas.index(member, world.workers(replica)));
  }

  /** A post waits for her next try, since what seems silence may be her ballot's slow upload. */
  @Override
  void found(Ask call, Answer answer) {
    if (question instanceof Ask.LookUp) {
      finish(new Place(call.to), call, answer);
    } else if (!alive.contains(call.to)) {
      alive.add(call.to);
    }
  }

  private Optional<Peer> takeAlive(boolean isAuthority) {
    alive.removeIf(peer -> !peer.isAuthority() && said.containsKey(peer.number()));
    Optional<Peer> first =
        alive.stream().filter(peer -> peer.isAuthority() == isAuthority).findFirst();
    first.ifPresent(alive::remove);
    return first;
  }

  private Peer nextServer() {
    if (authorities == null) {
      authorities = new Turns(sizes.authorities(), world.random());
    }
    int authority = authorities.next(j -> !isAt(true, j));
    return Peer.server(authority, authorities.index(member, world.servers(authority)));
  }

  @Override
  long hedgeAt() {
    long at = Math.min(uplink.slowAt(), Math.min(otherCarriersAt(), searchAt()));
    return Math.max(at, linkTakenUntil());
  }

  @Override
  void hedge() {
    if (world.now() >= uplink.slowAt()) {
      uplink.takeForSlow();
      unheld().forEach(this::approach);
    } else if (world.now() >= otherCarriersAt()) {
      turnToOtherCarriers();
    } else {
      search();
    }
  }

  private long searchAt() {
    if (sealer != null || standing.recentTries(world.now()) <= enoughNodes()) {
      return Ask.NEVER;
    }
    long at = Math.min(nextCarrierAt(), replicaSearchAt);
    for (Place place : places) {
      at = place.heldSince == Ask.NEVER ? at : Math.max(at, doubtAt(place));
    }
    return at;
  }

  /** The search hangs up on no carrier, since one that has just started is slow to shake hands. */
  private long nextCarrierAt() {
    boolean hasRoom = placesAt(true).size() < sizes.threshold();
    return hasRoom && question instanceof Ask.Post ? carrierSearchAt : Ask.NEVER;
  }

  private void search() {
    long now = world.now();
    if (!hasSpentATry) {
      // A reload has ended her requests. The first new one comes out of her pace.
      long early = standing.nextTryAt(world) - now;
      spendTry();
      standing.wasEarly(early);
      connect();
      return;
    }
    hasSearched = true;
    if (now >= replicaSearchAt) {
      replicaSearchAt = now + CastingLimits.SEARCH_GAP;
      askNextReplica(false);
      return;
    }
    carrierSearchAt = now + CastingLimits.SEARCH_GAP;
    Place place = new Place(takeAlive(true).orElseGet(this::nextServer));
    place.isReliedOn = false;
    postThrough(place, CastingLimits.GIVE_UP);
  }

  private void restartSearch() {
    hasSpentATry = true;
    carrierSearchAt = world.now() + CastingLimits.SEARCH_GAP;
    replicaSearchAt = carrierSearchAt;
  }

  private long otherCarriersAt() {
    if (sealer != null || others.isEmpty() || (hedgedAt != Ask.NEVER && !reserves.isOneReady())) {
      return Ask.NEVER;
    }
    long allLetHerDownAt = 0;
    for (Place place : places) {
      // A carrier that she dialled together with the reserves should answer when they do.
      long overtakenAt =
          Objects.requireNonNull(place.ask)
              .missedAt(reserves.firstTook() + CastingLimits.BEAT_SLACK);
      allLetHerDownAt = Math.max(allLetHerDownAt, Math.min(overtakenAt, letDownAt(place)));
    }
    return Math.min(allLetHerDownAt, oneIsUnprovenAt());
  }

  /**
   * A greeting shows which carriers are alive, so after silence she sends the board one copy at a
   * time. Nothing shows which would hold her post, so once one has done that she posts to all.
   */
  private void turnToOtherCarriers() {
    if (reserves.isOneReady()) {
      postThrough(reserves.take().place(), beatsWithin);
      return;
    }
    boolean toAll = world.now() >= oneIsUnprovenAt();
    for (Peer other : others) {
      if (toAll) {
        // The board may be stalled, so these come out of her quick tries of replicas.
        spendTry();
      }
      if (toAll || other.equals(others.getFirst())) {
        postThrough(new Place(other), CastingLimits.GIVE_UP);
      } else {
        reserve(new Place(other));
      }
    }
    hedgedAt = world.now();
  }

  private void postThrough(Place place, int within) {
    place.owesProof = true;
    place.beatsWithin = within;
    place.provesWithin = provesWithin(beatsWithin);
    places.add(place);
    approach(place);
  }

  private long oneIsUnprovenAt() {
    long at = Ask.NEVER;
    for (Place place : places) {
      at = Math.min(at, unprovenAt(place));
    }
    return at;
  }

  /**
   * A sealer that was only a little late is busy, and copies would add to the load. So she calls
   * the hedge off, once, if they have not left yet. Otherwise she keeps every place.
   */
  @Override
  void held(Place place) {
    place.isReliedOn &= !Objects.requireNonNull(place.ask).lacksBoard();
    long now = world.now();
    uplink.heard(place.heldSince);
    boolean isDialling = hedgedAt <= now && now - hedgedAt < 2L * roundTrip;
    boolean isSealer = place.peer.isAuthority() && !others.contains(place.peer);
    if (isDialling && isSealer && place.isReliedOn && !hasCalledOff && now < letDownAt(place)) {
      List.copyOf(places.subList(1, places.size())).forEach(this::leave);
      reserves.hangUp();
      hedgedAt = Ask.NEVER;
      hasCalledOff = true;
    }
  }

  @Override
  void take(Place place, Ask ask, Answer answer) {
    boolean isThere = !(answer instanceof Answer.Failed);
    if (isThere && !maySettle(ask)) {
      upload(place);
      return;
    }
    if (isThere) {
      uplink.heard(world.now());
    }
    leave(place);
    if (place.peer.isAuthority()) {
      carrierSearchAt = isThere ? Ask.NEVER : carrierSearchAt;
      return;
    }
    replicaSearchAt = isThere ? Ask.NEVER : replicaSearchAt;
    if (answer instanceof Answer.Refused(Verdict verdict)) {
      if (verdict instanceof Verdict.Closed) {
        standing.saysClosed(place.peer.number());
      }
      if (isAgreed(place.peer.number(), verdict.getClass())) {
        settle(verdict);
      }
    } else if (answer instanceof Answer.NoBallot
        && isAgreed(place.peer.number(), Answer.NoBallot.class)) {
      end();
      world.notVoted();
    }
  }

  private boolean isAgreed(int replica, Class<?> word) {
    if (said.put(replica, word) == null) {
      standing.waiveGap(world.now());
    }
    return said.values().stream().filter(word::equals).count() > sizes.faults();
  }

  private List<Place> placesAt(boolean isAuthority) {
    return places.stream().filter(place -> place.peer.isAuthority() == isAuthority).toList();
  }

  private boolean isAt(boolean isAuthority, int number) {
    return placesAt(isAuthority).stream().anyMatch(place -> place.peer.number() == number);
  }
}
