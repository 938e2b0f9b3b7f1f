package org.quorate.voter.visit;

import static org.quorate.voter.visit.PlayedVisit.EPOCH;
import static org.quorate.voter.visit.PlayedVisit.ROUND_TRIP;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.protocol.line.CastingLimits;
import org.quorate.protocol.line.Ticket;

/** Seven authorities and ten replicas, which answer as the front door does. Times are from 0. */
final class PlayedNodes {
  static final List<Integer> AUTHORITIES = List.of(1, 2, 3, 4, 5, 6, 7);
  static final long FAR_OFF = 86_400_000;
  static final Verdict RECEIPT = new Verdict.Receipt(1, new byte[0], new byte[0]);
  static final Verdict EARLIER = new Verdict.AlreadyVoted(0, new byte[0], new byte[0]);
  static final Verdict CLOSED = new Verdict.Closed(9);
  private static final int BOARD = 280;

  interface Conducts {
    NodeConduct of(Peer node, long time);
  }

  Conducts conduct = (_, _) -> NodeConduct.WELL;

  /** How long a hello waits for its handshake. One under the second name waits a tenth of that. */
  LongToIntFunction line = _ -> 0;

  /** How far the servers' call is behind the clock. */
  LongToIntFunction behind = _ -> 0;

  int serversEach = 1;
  int workersEach = 1;
  int stepTakes = 20;
  long opens = -FAR_OFF;
  long deadline = FAR_OFF;
  long closedAt = Long.MAX_VALUE;
  long boardStallsAt = Long.MAX_VALUE;
  long boardReturnsAt = Long.MAX_VALUE;
  boolean hasVoted;

  /** Whether authorities answer all else, and say nothing to a post. */
  boolean authoritiesIgnorePosts;

  /** Whether honest servers have had a line in the last minute, and so want no ticket. */
  boolean admitAll;

  /** The authorities whose masks each session has had. */
  final Map<Integer, Set<Integer>> fresh = new HashMap<>();

  /** Her connections so far, those that failed included. */
  int dials;

  private final PlayedVisit visit;
  private final SplittableRandom dice;
  private final Set<Peer> connected = new HashSet<>();

  PlayedNodes(PlayedVisit visit, SplittableRandom dice) {
    this.visit = visit;
    this.dice = dice;
  }

  int servers(int authority) {
    boolean lists = conduct.of(Peer.server(authority, 0), visit.time) == NodeConduct.MANY_SERVERS;
    return lists ? 61 : serversEach;
  }

  boolean isHonest(int authority, long time) {
    return IntStream.range(0, serversEach)
        .anyMatch(index -> conduct.of(Peer.server(authority, index), time).isHonest());
  }

  boolean givesMasks(int authority, long time) {
    return IntStream.range(0, serversEach)
        .anyMatch(index -> conduct.of(Peer.server(authority, index), time).givesMasks());
  }

  int boardLately(long time) {
    boolean shows = time >= boardStallsAt && time - 1_000 < boardReturnsAt;
    return shows ? (int) Math.max(BOARD, Math.min(time, boardReturnsAt) - boardStallsAt) : BOARD;
  }

  void hangUp() {
    connected.clear();
  }

  void receive(Try request) {
    boolean isNew = !connected.contains(request.to);
    dials += isNew ? 1 : 0;
    int waits = request.to.isAuthority() ? line.applyAsInt(visit.time) : 0;
    int connecting = 2 * ROUND_TRIP + (request.way == Try.Way.IN_LINE ? waits : waits / 10);
    if (visit.isOffline) {
      visit.after(1, () -> visit.lose(request));
    } else if (conductOf(request) == NodeConduct.REFUSES) {
      connected.remove(request.to);
      visit.after(ROUND_TRIP, () -> visit.lose(request));
    } else if (conductOf(request) != NodeConduct.SILENT) {
      visit.after((isNew ? connecting : 0) + ROUND_TRIP / 2, () -> serve(request));
    }
  }

  private NodeConduct conductOf(Try request) {
    return conduct.of(request.to, visit.time);
  }

  private void serve(Try request) {
    connected.add(request.to);
    if (authoritiesIgnorePosts && request.to.isAuthority() && request.ask instanceof Ask.Post) {
      return;
    }
    switch (conductOf(request)) {
      case SILENT, STALL, FALSE_SILENCE, MANY_SERVERS -> {}
      case REFUSES, LARGE_ANSWERS -> send(request, 0, () -> visit.lose(request));
      case ENDLESS_BEATS -> ack(request, true);
      case BUSY -> answer(request, 0, new Answer.Busy());
      case FALSE_WORDS -> sayFalseWords(request);
      case DAWDLES -> dawdle(request);
      case WELL, SLOW, BAD_MASK, BAD_RELAY -> work(request);
    }
  }

  private void sayFalseWords(Try request) {
    Answer word =
        switch (request.ask) {
          case Ask.Hello _ -> greeting(request, deadline + 1);
          case Ask.Open _ ->
              dice.nextBoolean()
                  ? new Answer.OutOfHours(dice.nextBoolean())
                  : new Answer.Unrecognised();
          case Ask.Post _ -> new Answer.Refused(new Verdict.Invalid("no"));
          case Ask.LookUp _ -> new Answer.NoBallot();
          default -> new Answer.Failed();
        };
    answer(request, 0, word);
  }

  private void dawdle(Try request) {
    ack(request, true);
    if (!(request.ask instanceof Ask.Respond || request.ask instanceof Ask.Post)) {
      visit.after(MemberTimes.STEP - 200, () -> work(request));
    }
  }

  private void work(Try request) {
    NodeConduct own = conductOf(request);
    boolean isPost = request.ask instanceof Ask.Post;
    boolean isLookUp = request.ask instanceof Ask.LookUp || request.looksUp;
    if (isPost && own == NodeConduct.BAD_RELAY) {
      answer(request, 0, new Answer.Refused(new Verdict.Invalid("no")));
    } else if (hasVoted && (isPost || (isLookUp && !isStalled()))) {
      answer(request, 20, new Answer.Settled(EARLIER));
    } else if (visit.time >= closedAt) {
      boolean proves = isPost && request.to.isAuthority();
      answer(request, 0, proves ? new Answer.Settled(CLOSED) : new Answer.Refused(CLOSED));
    } else {
      switch (request.ask) {
        case Ask.Hello _ -> answer(request, 0, greeting(request, ticketTime()));
        case Ask.Open open -> open(request, open);
        case Ask.Fetch fetch ->
            answer(request, stepTakes, notes(request, fetch.wanted()::contains));
        case Ask.Commit _ -> answer(request, stepTakes, new Answer.Committed());
        case Ask.Respond respond ->
            answer(
                request,
                stepTakes,
                own == NodeConduct.BAD_MASK
                    ? new Answer.SealerLied()
                    : new Answer.Sealed(new byte[] {(byte) respond.session()}));
        case Ask.Post _ -> {
          ack(request, true);
          awaitBoard(request);
        }
        case Ask.LookUp _ -> answer(request, 0, new Answer.NoBallot());
      }
    }
  }

  private void awaitBoard(Try post) {
    if (isStalled() && visit.awaits(post)) {
      visit.after(100, () -> awaitBoard(post));
    } else {
      answer(post, BOARD, new Answer.Settled(RECEIPT));
    }
  }

  boolean isStalled() {
    return visit.time >= boardStallsAt && visit.time < boardReturnsAt;
  }

  long ticketTime() {
    return admitAll ? Math.min(visit.time, deadline - 1) : visit.time;
  }

  private static Answer greeting(Try request, long time) {
    return new Answer.Greeted(new Ticket(request.to.number(), EPOCH + time, new byte[0]));
  }

  private void open(Try request, Ask.Open open) {
    Ticket ticket = open.ticket();
    boolean cameInTime =
        ticketTime() < deadline || (ticket != null && ticket.time() < EPOCH + deadline);
    if (visit.time < opens || !cameInTime) {
      answer(request, 0, new Answer.OutOfHours(visit.time < opens));
      return;
    }
    if (!open.ahead()) {
      ack(request, hasMasks());
    }
    awaitMasks(request, open);
  }

  private void awaitMasks(Try request, Ask.Open open) {
    if (hasMasks()) {
      boolean lingers = !AUTHORITIES.stream().allMatch(j -> givesMasks(j, visit.time));
      answer(
          request,
          stepTakes + (lingers ? 250 : ROUND_TRIP),
          notes(request, j -> !open.without().contains(j)));
    } else if (visit.awaits(request)) {
      visit.after(100, () -> awaitMasks(request, open));
    }
  }

  private boolean hasMasks() {
    return AUTHORITIES.stream().filter(j -> givesMasks(j, visit.time)).count() >= 4;
  }

  private Answer notes(Try request, IntPredicate wanted) {
    Map<Integer, List<Integer>> reports = new TreeMap<>();
    Set<Integer> liars = new TreeSet<>();
    Set<Integer> unopened = new TreeSet<>();
    for (int j : AUTHORITIES) {
      NodeConduct author = conduct.of(Peer.server(j, 0), visit.time);
      if (!wanted.test(j) || !givesMasks(j, visit.time)) {
        continue;
      }
      if (conductOf(request) == NodeConduct.BAD_RELAY
          && j != request.to.number()
          && dice.nextInt(4) > 0) {
        if (dice.nextBoolean()) {
          unopened.add(j);
        }
      } else if (author == NodeConduct.BAD_MASK) {
        liars.add(j);
      } else {
        IntPredicate names =
            k -> author == NodeConduct.FALSE_SILENCE ? k != j : !givesMasks(k, visit.time - 250);
        reports.put(j, AUTHORITIES.stream().filter(names::test).toList());
      }
    }
    return new Answer.Masks(reports, liars, unopened);
  }

  private void ack(Try request, boolean working) {
    boolean repeats = request.to.isAuthority() && request.ask instanceof Ask.Post;
    ack(request, working, repeats ? CastingLimits.ACKS : 1);
  }

  private void ack(Try request, boolean working, int times) {
    send(request, 0, () -> visit.ack(request, working));
    if (times > 1 && visit.awaits(request)) {
      visit.after(CastingLimits.ACK_GAP, () -> ack(request, working, times - 1));
    }
  }

  private void answer(Try request, int work, Answer answer) {
    send(request, work, () -> visit.answer(request, answer));
  }

  /** What a node sends is lost if it has failed by then. */
  private void send(Try request, int work, Runnable arrival) {
    int lag = conductOf(request) == NodeConduct.SLOW ? 600 : 0;
    visit.after(
        work + lag + ROUND_TRIP / 2,
        () -> {
          if (conductOf(request) == NodeConduct.REFUSES || visit.isOffline) {
            connected.remove(request.to);
            visit.lose(request);
          } else if (conductOf(request) != NodeConduct.SILENT) {
            arrival.run();
          }
        });
  }
}
