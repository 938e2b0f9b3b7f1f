package org.quorate.voter.member;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.protocol.line.Beat;
import org.quorate.protocol.line.CastingLimits;
import org.quorate.protocol.line.Ticket;
import org.quorate.voter.member.MaskRule.Next;
import org.quorate.voter.member.Observer.Delay;
import org.quorate.voter.member.Sitting.Stage;

/**
 * A member's way to a ballot. She says hello as she arrives, and has a ballot sealed while she
 * reviews her answers. The errand gives up only one ballot, and only once she has pressed Cast.
 */
public sealed class BallotMaker extends Errand<Sitting> permits CheckingMaker {
  /** A first request also pays for TCP and TLS. */
  private static final int HELLO_ROUND_TRIPS = 3;

  /** A crowded server is silent too, so she has no more calls to siblings open than this. */
  static final int MOST_CALLS = org.quorate.boardclient.health.SearchTime.MOST_CALLS;

  private final Turns sealers;
  private final MaskRule rule;
  private final Turns replicas;
  private final Set<Integer> maskLiars = new HashSet<>();
  private final Set<Integer> lyingSealers = new HashSet<>();
  private final Set<Integer> sayUnrecognised = new HashSet<>();
  private final Set<Integer> movedWithin = new HashSet<>();
  private final Set<Integer> lateTickets = new HashSet<>();
  private final Set<Integer> passedOver = new HashSet<>();
  private boolean @Nullable [] answers;
  private boolean cast;
  private int sessions;
  private int sealersOpened;

  /** Those that she has said hello to, less any that she left only for another ticket or server. */
  private int sealersTried;

  /**
   * Whether her latest greeting or a proof told of a crowd, in which she does not hedge. Until her
   * first greeting she cannot tell silence from a crowd.
   */
  private boolean crowded = true;

  /** She tries the authorities in {@code silent} last. */
  public BallotMaker(
      World world, Standing standing, int member, Collection<Integer> silent, MaskRule rule) {
    super(world, standing, member, MOST_CALLS);
    this.rule = rule;
    sealers = new Turns(sizes.authorities(), world.random());
    replicas = new Turns(sizes.replicas(), world.random());
    standing.firstSealer.ifPresent(sealers::putFirst);
    avoid(silent);
    sealers.putLast(standing.unanswered());
    replicas.putLast(standing.askedReplicas());
  }

  /** She is shown these answers. She may still change them. */
  public void review(boolean[] shown) {
    choose(shown, false);
  }

  /** She presses Cast. Nothing changes her answers afterwards. */
  public void cast(boolean[] chosen) {
    choose(chosen, true);
  }

  private void choose(boolean[] chosen, boolean pressed) {
    if (cast) {
      return;
    }
    if (answers == null && !standing.isWaiting() && !crowded && isGreeted()) {
      // The tries that found her sealer must not slow the search for another.
      standing.renew(world.now(), 1);
    }
    answers = chosen;
    cast = pressed;
    standing.waits(world.now());
    if (parked.stream().anyMatch(place -> !Arrays.equals(place.committed, chosen))) {
      leaveParked();
    }
    for (Sitting place : List.copyOf(places)) {
      if (place.committed != null && !Arrays.equals(place.committed, chosen)) {
        // A session holds the answers that she committed to, so new answers need a new one.
        place.masks.startAfresh();
        open(place);
      } else if (place.ask == null) {
        goOn(place);
      } else {
        hurry(place);
      }
    }
    proceed();
  }

  /**
   * A line lets those who have pressed Cast pass those who review, and a server learns which she is
   * from her open. So she opens again, unless her turn is near and her masks may be on their way.
   * The server gains no time by that: its line must be proven first, and her next probe stays due.
   */
  private void hurry(Sitting place) {
    Ask ask = place.ask;
    if (cast
        && ask != null
        && ask.question instanceof Ask.Open open
        && open.ahead()
        && ask.isAwaited()
        && unprovenAt(place) == Ask.NEVER
        && ask.isInLineAt(world.now() + CastingLimits.HURRY_FOR)) {
      long heldSince = place.heldSince;
      open(place);
      place.heldSince = heldSince;
    }
  }

  @Override
  int enoughNodes() {
    return Math.max(sizes.threshold(), sizes.maxAbsent() + 1);
  }

  @Override
  boolean hasTime() {
    return answers == null
        && !standing.isWaiting()
        && world.now() < world.deadline() - CastingLimits.TICKET_URGENT;
  }

  @Override
  boolean needsConnection() {
    Sitting place = fetching();
    return place != null && (place.ask == null || doubtAt(place) <= world.now());
  }

  @Override
  void connect() {
    parkSlowSessions();
    if (standing.recentTries(world.now()) > enoughNodes()) {
      reserves.hangUp();
    } else if (places.size() == 2 && !needsConnection()) {
      setAside(places.getLast());
    }
    Sitting place = fetching();
    if (place != null && needsConnection()) {
      fetch(place);
    } else if (standing.unanswered().size()
        >= (world.now() < world.votingEnds() ? sizes.authorities() : enoughNodes())) {
      // The authorities may have been switched off. Any one replica can prove the close.
      standing.forgetTries();
      world.delayed(Delay.TOO_FEW_AUTHORITIES, Beat.NOT_MOVING);
      int replica = replicas.next(_ -> true);
      standing.asks(replica);
      Peer worker = Peer.worker(replica, replicas.index(member, world.workers(replica)));
      enter(sitting(worker, 0), new Ask.LookUp());
    } else {
      boolean lookUp = !cast && sessions == 0;
      enter(nextSealer(), new Ask.Hello(lookUp));
    }
  }

  /** Once she has pressed Cast, a sealer that lets her down is the last that she waits out. */
  @Override
  long hedgeAt() {
    boolean mayTry =
        cast && sealersTried > 0 && !crowded && standing.recentTries(world.now()) < enoughNodes();
    if (!(mayTry || reserves.isOneReady()) || fetching() != null) {
      return Ask.NEVER;
    }
    long at = 0;
    for (Sitting place : places) {
      if (sealersTried == 1 || !isUngreeted(place)) {
        at = Math.max(at, letDownAt(place));
      }
    }
    return at;
  }

  /** She makes the rest of her quick tries at once, and goes on with whichever answers first. */
  @Override
  void hedge() {
    if (!reserves.isOneReady()) {
      spendTry();
      reserve(nextSealer());
      return;
    }
    Reserves.Answered<Sitting> first = reserves.take();
    turnTo(first.place(), first.hello(), first.answer());
  }

  @Override
  void found(Ask call, Answer answer) {
    Peer peer = call.to;
    turnTo(sitting(peer, peer.isAuthority() ? world.servers(peer.number()) : 0), call, answer);
  }

  /** Takes a place at a node that has answered already. */
  private void turnTo(Sitting place, Ask ask, Answer answer) {
    parkSlowSessions();
    places.stream().filter(BallotMaker::isUngreeted).toList().forEach(this::setAside);
    add(place);
    finish(place, ask, answer);
  }

  /**
   * She keeps a session until another has served her, however slow its step is: at starved servers
   * the next would be as slow. It takes up neither of her two places, or liars could fill both. She
   * keeps one for each authority.
   */
  private void parkSlowSessions() {
    for (Sitting place : List.copyOf(places)) {
      if (place.ask != null
          && place.ask.isStep()
          && doubtAt(place) <= world.now()
          && mayPark(place)
          && !hasParked(place.peer.number())) {
        places.remove(place);
        parked.add(place);
      }
    }
  }

  boolean mayPark(Sitting place) {
    return true;
  }

  final void leaveParked() {
    List.copyOf(parked).forEach(this::leave);
  }

  private boolean hasParked(int authority) {
    return parked.stream().anyMatch(place -> place.peer.number() == authority);
  }

  /** Of two places at the same stage she keeps one: the older, if it is the better. */
  @Override
  void held(Sitting place) {
    if (parked.contains(place)) {
      return;
    }
    if (Objects.requireNonNull(place.ask).isProven(sizes.threshold())) {
      learnOfCrowd(true);
    }
    Sitting other = otherThan(place);
    if (other == null) {
      hurry(place);
      return;
    }
    if (place.equals(places.getFirst())) {
      if (probeAt(place) > world.now() && other.stage.compareTo(place.stage) <= 0) {
        setAside(other);
      }
    } else if (place.stage == Stage.GREETING && other.stage == Stage.GREETING) {
      long promised = Objects.requireNonNull(other.ask).servedAt();
      boolean stays =
          doubtAt(other) > world.now()
              && promised != Ask.NEVER
              && promised <= Objects.requireNonNull(place.ask).servedAt();
      if (other.heldSince != Ask.NEVER) {
        probed(other);
      }
      leave(stays ? place : other);
    }
  }

  @Override
  void take(Sitting place, Ask ask, Answer answer) {
    boolean goesOn =
        answer instanceof Answer.Committed
            || answer instanceof Answer.Sealed
            || answer instanceof Answer.WrongMasks;
    if (parked.remove(place) && goesOn) {
      parkSlowSessions();
      add(place);
    }
    // A server gathers commits and responds, so only a word that is later than their beat shows
    // load.
    int onTime =
        ask.isHeld()
            ? 0
            : place.roundTrip
                + CastingLimits.FIRST_BEAT
                + CastingLimits.TICK
                + CastingLimits.BEAT_SLACK;
    if (place.stage != Stage.NOTHING && ask.firstWordTook() > onTime) {
      place.slowestStep = Math.max(place.slowestStep, ask.firstWordTook());
    }
    switch (answer) {
      case Answer.Refused(Verdict.Closed closed) -> settle(closed);
      case Answer.Greeted greeting -> {
        learnOfCrowd(greeting.crowded() || ask.firstWordTook() > slowGreeting());
        measure(place, ask.firstWordTook() / HELLO_ROUND_TRIPS);
        greeted(place, greeting);
      }
      case Answer.Masks masks -> takeMasks(place, ask, masks);
      case Answer.Committed _ -> reach(place, Stage.COMMIT);
      case Answer.Sealed(byte[] ballot) -> {
        place.ballot = ballot;
        leaveParked();
        reach(place, Stage.SEAL);
      }
      case Answer.WrongMasks(Set<Integer> liars) -> {
        maskLiars.addAll(liars);
        open(place);
      }
      case Answer.SealerLied _ -> {
        if (lyingSealers.add(place.peer.number())) {
          standing.waiveGap(world.now());
        }
        leave(place);
      }
      case Answer.NoBallot _ -> {
        standing.waiveGap(world.now());
        leave(place);
      }
      default -> failed(place, ask, answer);
    }
  }

  @Override
  void leave(Sitting place) {
    super.leave(place);
    forgetSession(place);
  }

  /** A helper's failure costs her only that helper. She keeps her session. */
  private void failed(Sitting place, Ask ask, Answer answer) {
    if (!(ask.question instanceof Ask.Fetch)) {
      leave(place);
    }
    if (answer instanceof Answer.Unrecognised
        && ask.to.isAuthority()
        && sayUnrecognised.add(ask.to.number())
        && sayUnrecognised.size() >= sizes.threshold()) {
      world.delayed(Delay.CODE_NOT_RECOGNISED, Beat.NOT_MOVING);
    }
  }

  private void learnOfCrowd(boolean isThere) {
    crowded = isThere;
    if (crowded) {
      reserves.hangUp();
    }
  }

  /** A hello that is only slow may be her one honest try, so outside a crowd she lets it run. */
  private void setAside(Sitting place) {
    if (isUngreeted(place) && !crowded) {
      places.remove(place);
      reserves.add(place);
    } else {
      leave(place);
    }
  }

  private Sitting nextSealer() {
    Peer server =
        serverOf(sealers.next(j -> !isLiar(j) && !isAt(j) && !reserves.has(j) && !hasParked(j)));
    sealersTried++;
    standing.tries(server.number());
    return sitting(server, world.servers(server.number()));
  }

  private Peer serverOf(int authority) {
    return Peer.server(authority, sealers.index(member, world.servers(authority)));
  }

  private void measure(Sitting place, int roundTrip) {
    place.roundTrip = allowFor(crowded ? CastingLimits.LONGEST_ROUND_TRIP : roundTrip);
    place.beatsWithin = beatsWithin(place.roundTrip);
    place.provesWithin = provesWithin(place.beatsWithin);
  }

  /** Those that she has yet to try come first, and of them those that nobody has called silent. */
  private Carriers carriers(Sitting place) {
    List<Peer> others =
        sealers
            .upcoming()
            .filter(j -> j != place.peer.number() && !isLiar(j))
            .limit(enoughNodes() - 1L)
            .map(this::serverOf)
            .toList();
    // Where servers or her device are busy, a beat may be twice as late as any word so far.
    int busy = Math.min(2 * place.slowestStep - place.roundTrip, CastingLimits.PROBE_STALLED);
    // On a short link a new connection costs her little, so she gives a busy server that time
    // instead.
    int least = Math.max(place.beatsWithin, CastingLimits.LEAST_PATIENCE - 2 * place.roundTrip);
    return new Carriers(place.peer, place.roundTrip, Math.max(least, busy), others);
  }

  /** A greeting that takes longer has waited for its handshake, as in a crowd. */
  private int slowGreeting() {
    return HELLO_ROUND_TRIPS * world.roundTrip() + CastingLimits.STEP_SLACK;
  }

  private void greeted(Sitting place, Answer.Greeted greeting) {
    standing.forgetTries();
    boolean doubtful = doubts(place.peer, greeting.ticket());
    avoid(greeting.silent());
    int sealer = place.peer.number();
    int among = world.servers(sealer);
    if (doubtful) {
      leave(place);
      sealersTried--;
    } else if (greeting.silent().contains(sealer)
        && greeting.silent().size() <= sizes.maxAbsent()
        && passesOver(sealer)) {
      leave(place);
    } else if (among > place.among
        && sealers.index(member, among) != place.peer.index()
        && movedWithin.add(sealer)) {
      // She has just learnt of more servers, and hers is among the others. A liar could say so for
      // ever.
      leave(place);
      sealers.putFirst(sealer);
      sealersTried--;
    } else {
      reach(place, Stage.GREETING);
    }
  }

  /**
   * Keeps the ticket, and says whether she wants another sealer's. One that makes her early or late
   * may be a lie, or may hide an extension, until t agree. Once she has answers her open finds that
   * out, unless her own clock says that she can still get a ticket in time.
   */
  private boolean doubts(Peer sealer, Ticket ticket) {
    boolean late = standing.offer(ticket).time() >= world.deadline();
    boolean early = Math.max(ticket.time(), world.now()) < world.opens();
    boolean doubtful = answers != null ? late && world.now() < world.deadline() : early || late;
    if (!doubtful) {
      return false;
    }
    Set<Integer> saying = early ? sayEarly : lateTickets;
    if (saying.add(sealer.number())) {
      standing.waiveGap(world.now());
    }
    outOfHours(saying, sealer, early ? Delay.AUTHORITIES_SAY_EARLY : Delay.AUTHORITIES_SAY_CLOSED);
    return saying.size() < sizes.threshold();
  }

  /** She leaves a place that has come less far, and goes on here. */
  private void reach(Sitting place, Stage stage) {
    place.stage = stage;
    Sitting other = otherThan(place);
    if (other != null && other.stage.compareTo(stage) < (place.equals(places.getFirst()) ? 1 : 0)) {
      leave(other);
    }
    goOn(place);
  }

  void goOn(Sitting place) {
    if (answers == null) {
      return;
    }
    switch (place.stage) {
      case NOTHING, SOME_MASKS -> {}
      case GREETING -> open(place);
      case ALL_MASKS -> {
        place.committed = answers;
        ask(place, place.peer, new Ask.Commit(place.session, answers, !cast));
      }
      case COMMIT -> ask(place, place.peer, new Ask.Respond(place.session, !cast));
      case SEAL -> {
        if (cast) {
          end();
          standing.renew(world.now(), 0);
          world.made(place.ballot, carriers(place));
        } else {
          standing.rests();
        }
      }
    }
  }

  /** Each open begins a session with new keys and notes, since masks serve one commit. */
  final void open(Sitting place) {
    Set<Integer> without = new HashSet<>(place.masks.unwanted());
    without.addAll(maskLiars);
    if (without.size() > sizes.maxAbsent() || without.contains(place.peer.number())) {
      leave(place);
      return;
    }
    if (place.session == 0) {
      // So many sealers include an honest one, so she believes the last of them and all later ones.
      place.owesProof = ++sealersOpened < enoughNodes();
    }
    forgetSession(place);
    place.session = ++sessions;
    place.stage = Stage.GREETING;
    place.committed = null;
    ask(place, place.peer, new Ask.Open(place.session, without, standing.ticket(), !cast));
  }

  private void takeMasks(Sitting place, Ask ask, Answer.Masks masks) {
    maskLiars.addAll(masks.liars());
    if (ask.question instanceof Ask.Fetch) {
      standing.waiveGap(world.now());
    } else {
      measure(place, ask.firstWordTook());
    }
    Next next = place.masks.take(ask, masks);
    boolean passes =
        !cast
            && !(next instanceof Next.Leave)
            && place.masks.isSealerNamed()
            && passesOver(place.peer.number());
    switch (passes ? new Next.Leave() : next) {
      case Next.Leave _ -> leave(place);
      case Next.Commit _ -> reach(place, Stage.ALL_MASKS);
      case Next.OpenAgain _ -> open(place);
      case Next.AskOthers(Absences absences) -> {
        place.absences = absences;
        reach(place, Stage.SOME_MASKS);
      }
    }
  }

  /** Asks one more helper for the masks that she lacks, or tries another sealer if none is left. */
  private void fetch(Sitting place) {
    Absences absences = Objects.requireNonNull(place.absences);
    Absences.Help help = absences.nextHelp(place.session);
    if (help != null) {
      ask(place, help.helper(), help.fetch());
    } else {
      sealers.putLast(absences.lacking());
      leave(place);
      // This try was due, and the next may be far off.
      connect();
    }
  }

  private @Nullable Sitting fetching() {
    for (Sitting place : places) {
      if (place.stage == Stage.SOME_MASKS) {
        return place;
      }
    }
    return null;
  }

  private void forgetSession(Sitting place) {
    if (place.session != 0) {
      world.forget(place.session);
    }
  }

  private Sitting sitting(Peer peer, int among) {
    return new Sitting(peer, among, rule.at(peer.number(), maskLiars));
  }

  /** A hint that names more than could be silent is a lie, or of no use. */
  private void avoid(Collection<Integer> silent) {
    if (silent.size() <= sizes.maxAbsent()) {
      sealers.putLast(silent);
    }
  }

  /**
   * Whether she leaves a sealer that is named as slow: only a few, once, and in a crowd not after
   * Cast. It must not cost her a long gap, so she needs another live server, or a quick try left.
   */
  private boolean passesOver(int sealer) {
    boolean hasAnother =
        reserves.isOneReady()
            || isGreetedBeside(sealer)
            || standing.recentTries(world.now()) < enoughNodes();
    return hasAnother
        && !(cast && crowded)
        && passedOver.size() < sizes.maxAbsent()
        && passedOver.add(sealer);
  }

  private boolean isGreetedBeside(int sealer) {
    return places.stream().anyMatch(at -> at.stage != Stage.NOTHING && at.peer.number() != sealer);
  }

  private boolean isGreeted() {
    return places.stream().anyMatch(place -> place.stage != Stage.NOTHING);
  }

  private static boolean isUngreeted(Sitting place) {
    return place.peer.isAuthority() && place.stage == Stage.NOTHING;
  }

  private boolean isLiar(int authority) {
    return maskLiars.contains(authority) || lyingSealers.contains(authority);
  }

  private boolean isAt(int authority) {
    return places.stream().anyMatch(at -> at.peer.isAuthority() && at.peer.number() == authority);
  }
}
