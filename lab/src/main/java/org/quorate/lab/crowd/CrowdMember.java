package org.quorate.lab.crowd;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.quorate.client.member.Answer;
import org.quorate.client.member.Ask;
import org.quorate.client.member.BallotMaker;
import org.quorate.client.member.Carriers;
import org.quorate.client.member.Errand;
import org.quorate.client.member.Peer;
import org.quorate.client.member.Posting;
import org.quorate.client.member.Standing;
import org.quorate.client.member.Verdict;
import org.quorate.client.member.World;
import org.quorate.client.member.escrow.EscrowRule;
import org.quorate.lab.crowd.Counts.Count;
import org.quorate.protocol.encoding.Sizes;
import org.quorate.protocol.line.Beat;

/** One member at home: her device and her connections, around the product's errands. */
final class CrowdMember implements World {
  private static final boolean[] ANSWERS = {true};
  private static final boolean[] OTHER_ANSWERS = {false};
  private static final int RELOAD_EVERY = 20_000;
  private static final int TEN_MINUTES = 600_000;
  private static final int IMPATIENT_AFTER = 2_000;

  /** Milliseconds that her device takes to make a request, and to check an answer. */
  private static final int DEVICE = 4;

  final int member;

  private final Crowd crowd;
  private final List<Connection> connections = new ArrayList<>(2);
  private final List<Integer> dialled = new ArrayList<>(2);
  private final List<Ask> asks = new ArrayList<>(2);
  private final Map<Integer, Server> sessions = new HashMap<>(2);
  private final Map<Integer, Set<Integer>> absentFrom = new HashMap<>(2);
  private final Story story;
  private Standing standing = new Standing();
  private Errand<?> errand;
  private Set<Integer> absent = Set.of();
  private int knownBook;
  private int alarms;
  private boolean hasBallot;

  /** What is kept of her after she has gone. Times are -1 until they have come. */
  static final class Story {
    /** A member who reviews for less than this is hasty. */
    static final int HASTY = 1_000;

    int reviewAt;
    int castAt;
    int doneAt = -1;
    int connections;

    /** The most that she made in any ten minutes. */
    int inTenMinutes;

    boolean receipt;
    boolean spare;

    boolean isHasty() {
      return castAt - reviewAt < HASTY;
    }
  }

  CrowdMember(Crowd crowd, int member, Story story) {
    this.crowd = crowd;
    this.member = member;
    this.story = story;
    errand = newMaker();
  }

  void arrive() {
    if (story.castAt == now()) {
      cast();
      return;
    }
    errand.wake();
    at(crowd.has(Variant.OPENS_ON_ARRIVAL) ? now() : story.reviewAt, () -> review(ANSWERS));
    at(story.castAt, this::cast);
  }

  /** Her credential is not active, so the board neither takes her ballot nor refuses it. */
  boolean isSpare() {
    return story.spare;
  }

  void opened(int session, Server at) {
    sessions.put(session, at);
  }

  /** How many slots of that session are not fresh. */
  int absentIn(int session) {
    return absentFrom.getOrDefault(session, Set.of()).size();
  }

  boolean hasSession(int session, Server at) {
    return at.equals(sessions.get(session));
  }

  void connected(Connection connection) {
    overHerLink(
        connection,
        () -> {
          connection.up = true;
          transmit(connection);
        });
  }

  void heard(HeldCall call, Beat beat) {
    ifAwaited(call, () -> errand.beat(call.ask, beat));
  }

  void vouched(HeldCall call, Set<Integer> authorities) {
    ifAwaited(call, () -> errand.vouched(call.ask, authorities));
  }

  void landed(HeldCall call, Answer answer, boolean closed) {
    Connection connection = call.connection;
    ifAwaited(
        call,
        () -> {
          connection.awaited = null;
          if (closed) {
            connections.remove(connection);
          }
          errand.landed(call.ask);
          crowd.time.after(DEVICE, () -> answered(call.ask, answer));
        });
  }

  /** The server has closed it. If it did so politely, her request is safe to send again. */
  void lost(Connection connection, boolean politely) {
    HeldCall call = connection.awaited;
    connection.awaited = null;
    if (connections.remove(connection) && call != null) {
      if (politely) {
        dial(call.ask);
      } else {
        answered(call.ask, HeldCall.FAILED);
      }
    }
  }

  @Override
  public void send(Ask ask) {
    asks.add(ask);
    crowd.counts.add(Count.FETCHES, ask.question instanceof Ask.Fetch ? 1 : 0);
    crowd.counts.add(Count.DIRECT_ASKS, ask.to.isAuthority() ? 0 : 1);
    crowd.time.after(
        DEVICE,
        () -> {
          if (asks.contains(ask)) {
            dial(ask);
            errand.sent(ask);
          }
        });
  }

  @Override
  public void cancel(Ask ask) {
    asks.remove(ask);
    for (Connection connection : List.copyOf(connections)) {
      if (connection.awaited != null && connection.awaited.ask.equals(ask)) {
        if (connection.up && ask.question instanceof Ask.Open open && open.ahead()) {
          reset(connection.awaited);
        } else {
          hangUp(connection);
        }
      }
    }
  }

  /** She may be about to renew her open, which takes no new connection. */
  private void reset(HeldCall call) {
    call.connection.awaited = null;
    call.unwanted = true;
    crowd.time.after(crowd.setting.voterDelay, () -> call.connection.port.reset(call));
  }

  @Override
  public void forget(int session) {
    sessions.remove(session);
  }

  @Override
  public void made(byte[] ballot, Carriers carriers) {
    hasBallot = true;
    crowd.counts.add(Count.BALLOTS_MADE, 1);
    crowd.counts.add(Count.ABSENT_SLOTS, absent.size());
    crowd.counts.add(
        Count.HEALTHY_ABSENT_SLOTS, (int) absent.stream().filter(crowd::isHealthy).count());
    if (crowd.has(Variant.WARM_CARRIER)) {
      connect(carriers.others().getFirst()).up = true;
    }
    begin(Posting.through(this, standing, member, carriers));
    if (crowd.has(Variant.HEDGES_POSTS)) {
      at(now() + IMPATIENT_AFTER, this::postEverywhere);
    }
  }

  @Override
  public void settled(Verdict verdict) {
    story.doneAt = crowd.now();
    story.receipt = !(verdict instanceof Verdict.Closed);
    List.copyOf(connections).forEach(this::hangUp);
    crowd.left();
  }

  @Override
  public void notVoted() {
    throw new IllegalStateException("no errand of hers is a look-up");
  }

  @Override
  public void delayed(Delay delay, int quote) {}

  @Override
  public void wakeAt(long time) {
    int alarm = ++alarms;
    at(
        time,
        () -> {
          if (alarm == alarms) {
            errand.wake();
          }
        });
  }

  @Override
  public Sizes sizes() {
    return Crowd.SIZES;
  }

  @Override
  public long now() {
    return crowd.now();
  }

  @Override
  public RandomGenerator random() {
    return crowd.random;
  }

  @Override
  public int roundTrip() {
    return 2 * (crowd.setting.voterDelay + further(0));
  }

  @Override
  public long deadline() {
    return crowd.setting.deadline;
  }

  @Override
  public long votingEnds() {
    return crowd.votingEnds();
  }

  /** She learns of added servers from any answer. */
  @Override
  public int servers(int authority) {
    return knownBook == 0 ? crowd.setting.servers : crowd.listed(authority);
  }

  @Override
  public int workers(int replica) {
    return crowd.setting.workers;
  }

  @Override
  public long opens() {
    return 0;
  }

  private BallotMaker newMaker() {
    return new BallotMaker(this, standing, member, List.of(), new EscrowRule(this, member));
  }

  private void ifAwaited(HeldCall call, Runnable arrival) {
    overHerLink(
        call.connection,
        () -> {
          if (call.equals(call.connection.awaited)) {
            arrival.run();
          }
        });
  }

  /** A message has come the distance that all members share, and has her own still to go. */
  private void overHerLink(Connection connection, Runnable arrival) {
    if (crowd.setting.voterSpread == 0) {
      arrival.run();
    } else {
      crowd.time.after(added(connection.peer), arrival);
    }
  }

  private int added(Peer peer) {
    return further(0) + further(peer.number());
  }

  /** How much further than others she is from this site, or with 0 from all. */
  private int further(int site) {
    int spread = crowd.setting.voterSpread;
    return spread == 0 ? 0 : new SplittableRandom(member * 16L + site).nextInt(spread + 1);
  }

  private void at(long time, Runnable event) {
    crowd.time.after(
        time - now(),
        () -> {
          if (story.doneAt < 0) {
            event.run();
          }
        });
  }

  private void review(boolean[] shown) {
    if (errand instanceof BallotMaker maker) {
      maker.review(shown);
    }
  }

  private void cast() {
    if (crowd.has(Variant.ORDERS_AGAIN) && !absent.isEmpty()) {
      review(OTHER_ANSWERS);
    }
    ((BallotMaker) errand).cast(ANSWERS);
    if (crowd.has(Variant.NO_BUDGET)) {
      reloadEvery(IMPATIENT_AFTER);
    } else if (crowd.random.nextDouble() < crowd.setting.reloadShare) {
      reloadEvery(RELOAD_EVERY);
    }
  }

  private void reloadEvery(int gap) {
    at(
        now() + gap,
        () -> {
          errand.end();
          List.copyOf(connections).forEach(this::hangUp);
          standing = crowd.has(Variant.NO_BUDGET) ? new Standing() : standing;
          if (hasBallot) {
            int replica = 1 + crowd.random.nextInt(sizes().replicas());
            begin(Posting.direct(this, standing, member, replica));
          } else {
            BallotMaker maker = newMaker();
            errand = maker;
            maker.cast(ANSWERS);
          }
          reloadEvery(gap);
        });
  }

  private void postEverywhere() {
    for (int replica = 1; replica <= sizes().replicas(); replica++) {
      connect(Peer.worker(replica, 0));
    }
  }

  private void begin(Errand<?> next) {
    errand = next;
    wakeAt(now());
  }

  private void answered(Ask ask, Answer answer) {
    if (!asks.remove(ask)) {
      return;
    }
    knownBook = answer.equals(HeldCall.FAILED) ? knownBook : crowd.book();
    if (ask.question instanceof Ask.Open open && answer instanceof Answer.Masks masks) {
      absentFrom.put(open.session(), missing(masks));
    } else if (ask.question instanceof Ask.Fetch fetch && answer instanceof Answer.Masks masks) {
      absentFrom.computeIfPresent(
          fetch.session(),
          (_, before) ->
              missing(masks).stream().filter(before::contains).collect(Collectors.toSet()));
    } else if (ask.question instanceof Ask.Commit commit) {
      absent = absentFrom.getOrDefault(commit.session(), Set.of());
    }
    errand.answered(ask, answer);
  }

  private Set<Integer> missing(Answer.Masks masks) {
    return IntStream.rangeClosed(1, sizes().authorities())
        .filter(j -> !masks.reports().containsKey(j))
        .boxed()
        .collect(Collectors.toSet());
  }

  private void dial(Ask ask) {
    Connection connection =
        connections.stream()
            .filter(open -> open.peer.equals(ask.to) && open.awaited == null)
            .findFirst()
            .orElseGet(() -> connect(ask.to));
    connection.awaited = new HeldCall(connection, ask);
    transmit(connection);
  }

  /** Her hello reaches the server after a round trip and a half. */
  private Connection connect(Peer peer) {
    Connection connection = new Connection(this, peer, crowd.port(peer));
    connections.add(connection);
    story.connections++;
    dialled.removeIf(time -> time <= now() - TEN_MINUTES);
    dialled.add(crowd.now());
    story.inTenMinutes = Math.max(story.inTenMinutes, dialled.size());
    crowd.counts.add(Count.CONNECTIONS, 1);
    crowd.time.after(
        3L * (crowd.setting.voterDelay + added(peer)) + connection.port.machine.lag,
        () -> connection.port.knock(connection));
    return connection;
  }

  private void transmit(Connection connection) {
    HeldCall call = connection.awaited;
    if (connection.up && call != null) {
      long lag = Math.round(crowd.setting.deviceLag * crowd.random.nextExponential());
      crowd.time.after(
          crowd.setting.voterDelay + added(connection.peer) + lag,
          () -> connection.port.request(call));
    }
  }

  private void hangUp(Connection connection) {
    HeldCall call = connection.awaited;
    connection.awaited = null;
    connections.remove(connection);
    if (call != null) {
      call.unwanted = true;
    }
    if (call == null || !connection.up || !crowd.has(Variant.NEVER_CANCELS)) {
      crowd.time.after(crowd.setting.voterDelay, () -> connection.port.hangUp(connection));
    }
  }
}
