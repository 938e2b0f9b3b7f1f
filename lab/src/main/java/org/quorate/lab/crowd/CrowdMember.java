package org.quorate.lab.crowd;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.lab.crowd.Counts.Count;
import org.quorate.voter.visit.Answer;
import org.quorate.voter.visit.Ask;
import org.quorate.voter.visit.Try;
import org.quorate.voter.visit.Verdict;

/** One member at home: her device and her connections. {@link CrowdPage} runs her rules on it. */
final class CrowdMember {
  private static final int TEN_MINUTES = 600_000;

  /** Milliseconds that her device takes to make a request, and to check an answer. */
  private static final int DEVICE = 4;

  final int member;

  private final Crowd crowd;
  private final List<Connection> connections = new ArrayList<>(2);
  private final List<Integer> dialled = new ArrayList<>(2);
  private final List<CrowdRequest> asks = new ArrayList<>(2);
  private final Map<Integer, Server> sessions = new HashMap<>(2);
  private final Map<Integer, Set<Integer>> absentFrom = new HashMap<>(2);
  private final Story story;
  Set<Integer> absent = Set.of();
  private int alarms;
  boolean hasBallot;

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
          if (connections.contains(connection)) {
            transmit(connection);
          } else {
            hangUp(connection);
          }
        });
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
          call.request.landed(call);
          crowd.time.after(DEVICE, () -> answered(call.request, answer));
        });
  }

  /** The server has closed it. If it did so politely, her request is safe to send again. */
  void lost(Connection connection, boolean politely) {
    HeldCall call = connection.awaited;
    connection.awaited = null;
    if (connections.remove(connection) && call != null) {
      if (politely) {
        dial(call.request);
      } else {
        answered(call.request, null);
      }
    }
  }

  void send(CrowdRequest ask) {
    asks.add(ask);
    crowd.counts.add(Count.FETCHES, ask.ask instanceof Ask.Fetch ? 1 : 0);
    crowd.counts.add(Count.DIRECT_ASKS, ask.to.isAuthority() ? 0 : 1);
    crowd.time.after(
        DEVICE,
        () -> {
          if (asks.contains(ask)) {
            dial(ask);
            ask.sent();
          }
        });
  }

  void forget(int session) {
    sessions.remove(session);
  }

  void settled(Verdict verdict) {
    story.doneAt = crowd.now();
    story.receipt = !(verdict instanceof Verdict.Closed);
    hangUp();
    crowd.left();
  }

  /** Runs it then, in place of any alarm that she has set before. */
  void setAlarm(long time, Runnable wake) {
    int alarm = ++alarms;
    at(
        time,
        () -> {
          if (alarm == alarms) {
            wake.run();
          }
        });
  }

  void countBallot() {
    hasBallot = true;
    crowd.counts.add(Count.BALLOTS_MADE, 1);
    crowd.counts.add(Count.ABSENT_SLOTS, absent.size());
    crowd.counts.add(
        Count.HEALTHY_ABSENT_SLOTS, (int) absent.stream().filter(crowd::isHealthy).count());
  }

  long now() {
    return crowd.now();
  }

  int roundTrip() {
    return 2 * (crowd.setting.voterDelay + further(0));
  }

  void ifAwaited(HeldCall call, Runnable arrival) {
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

  void at(long time, Runnable event) {
    crowd.time.after(
        time - now(),
        () -> {
          if (story.doneAt < 0) {
            event.run();
          }
        });
  }

  private void answered(CrowdRequest ask, @Nullable Answer answer) {
    if (!asks.remove(ask)) {
      return;
    }
    if (ask.ask instanceof Ask.Open open && answer instanceof Answer.Masks masks) {
      absentFrom.put(open.session(), missing(masks));
    } else if (ask.ask instanceof Ask.Fetch fetch && answer instanceof Answer.Masks masks) {
      absentFrom.computeIfPresent(
          fetch.session(),
          (_, before) ->
              missing(masks).stream().filter(before::contains).collect(Collectors.toSet()));
    } else if (ask.ask instanceof Ask.Commit commit) {
      absent = absentFrom.getOrDefault(commit.session(), Set.of());
    }
    ask.answered(answer);
  }

  private Set<Integer> missing(Answer.Masks masks) {
    return IntStream.rangeClosed(1, Crowd.SIZES.authorities())
        .filter(j -> !masks.reports().containsKey(j))
        .boxed()
        .collect(Collectors.toSet());
  }

  private void dial(CrowdRequest ask) {
    Connection connection =
        connections.stream()
            .filter(open -> open.peer.equals(ask.to) && open.awaited == null)
            .findFirst()
            .orElseGet(() -> connect(ask.to));
    connection.goesFirst |= ask.goesFirst();
    connection.awaited = new HeldCall(connection, ask);
    transmit(connection);
  }

  /** Her hello reaches the server after a round trip and a half. */
  Connection connect(Peer peer) {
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

  void cancel(Try request) {
    asks.removeIf(one -> one.request.equals(request));
    for (Connection connection : List.copyOf(connections)) {
      if (connection.awaited != null && connection.awaited.request.request.equals(request)) {
        if (connection.up) {
          crowd.counts.add(Count.LEFT_HELLOS, connection.awaited.ask instanceof Ask.Hello ? 1 : 0);
          hangUp(connection);
        }
        connection.awaited = null;
      }
    }
  }

  /** Her page closes. */
  void hangUp() {
    List.copyOf(connections).forEach(this::hangUp);
  }

  /** Chromium finishes a handshake that the page has left, and only then closes. */
  private void hangUp(Connection connection) {
    HeldCall call = connection.awaited;
    connection.awaited = null;
    connections.remove(connection);
    if (call != null) {
      call.unwanted = true;
    }
    if (connection.up) {
      crowd.time.after(crowd.setting.voterDelay, () -> connection.port.hangUp(connection));
    }
  }
}
