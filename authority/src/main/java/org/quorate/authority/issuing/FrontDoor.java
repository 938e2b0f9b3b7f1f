package org.quorate.authority.issuing;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.quorate.authority.identity.Authority;
import org.quorate.authority.issuing.OpenQueue.Seated;
import org.quorate.authority.line.AwaitedPosts;
import org.quorate.authority.line.RepeatedAcks;
import org.quorate.authority.line.Rounds.Lane;
import org.quorate.base.Futures;
import org.quorate.boardclient.health.LineStatus;
import org.quorate.boardclient.health.UnfinishedStatus;
import org.quorate.net.Door;
import org.quorate.net.Entrance;
import org.quorate.net.ListenOptions;
import org.quorate.net.Metrics;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Sockets;
import org.quorate.net.admission.WaitingLine;
import org.quorate.protocol.line.CastAck;
import org.quorate.protocol.line.OpenHeaders;
import org.quorate.protocol.line.Ticket;

/**
 * A server's side of its {@link Door}. Every open has had a turn in that line: its connection's, or
 * else its own. It then holds a seat until it has enough masks, and each later step until its
 * arithmetic is done. A post holds one only while it is late. Thread-safe. See
 * journal/front-door.md.
 */
final class FrontDoor {
  /** What a request that has no answer yet is waiting for. */
  enum Awaited {
    SESSION,
    RECEIPT,
    OTHER
  }

  /** A line from which nobody has got her masks for this long is not moving. */
  private static final int STANDS_STILL = 2_000;

  /** Members who have waited this long are a line. A shorter wait is only a batch gathering. */
  private static final int LINE_AFTER = 250;

  /**
   * An open is answered within about this long. Where peers are starved it lingers for seconds,
   * with no seat, and members who were not told of that would open everywhere.
   */
  private static final int IN_HAND = 1_000;

  /** A code earns its source credit this seldom, so it buys fewer seats than it may send opens. */
  private static final Duration CREDIT_EVERY = Duration.ofSeconds(10);

  private static final int CREDIT_BURST = 4;

  /** The workers' idle time is averaged over about so many ticks. */
  private static final int IDLE_OVER_TICKS = 20;

  /** What is known of an open before it is authenticated. */
  private record Arrival(long came, long source, boolean looksUp, Runnable freeSeat) {}

  private record LetIn(Entrant entrant, int member, Arrival arrival) {
    boolean lacksTicket() {
      return entrant.open().ticket() == null;
    }
  }

  private final Authority self;
  private final BoardRelay board;
  private final WorkLoop work;
  private final AuthorityLinks peers;
  private final LongSupplier uptime;
  private final Door door;
  private final DoorHours hours;
  private final RateLimit credits;
  private final Counter admitted;
  private final FunctionCounter shed;
  private final AtomicLong missedHellos = new AtomicLong();
  private final Map<HeldRequest, Arrival> arrivals = new ConcurrentHashMap<>();

  /** Under the work loop's lock. */
  private final OpenQueue opens = new OpenQueue();

  /** Each frees the seat of one open that awaits its masks. Any will do for any. */
  private final Queue<Runnable> opening = new ConcurrentLinkedQueue<>();

  /** Admitted opens, the oldest first, from the first that has no answer yet. */
  private final Queue<Seated> inHand = new ConcurrentLinkedQueue<>();

  /** Under its own lock. */
  private final AwaitedPosts posts = new AwaitedPosts();

  /** Under its own lock. */
  private final RepeatedAcks<HeldRequest> acks = new RepeatedAcks<>();

  /** By the wall clock, so time that another process or the host takes counts as busy. */
  private double idle;

  private final HomeWaits atHome = new HomeWaits();

  private volatile long servedAt;

  FrontDoor(
      Authority self,
      VotingHours votingHours,
      Network network,
      BoardRelay board,
      WorkLoop work,
      AuthorityLinks peers,
      int cores,
      LongSupplier uptime,
      Metrics metrics) {
    this.self = self;
    this.board = board;
    this.work = work;
    this.peers = peers;
    this.uptime = uptime;
    door = Door.forSealer(cores, uptime, network);
    door.addTo(metrics);
    credits = new RateLimit(CREDIT_EVERY, CREDIT_BURST, () -> uptime.getAsLong() * 1_000_000);
    admitted = metrics.counter("quorate.line.admitted", "Members let in to open a session");
    shed = metrics.registry().get("quorate.connections.shed").functionCounter();
    hours = new DoorHours(self, votingHours, uptime, this::turnedAway, peers::unansweredFor);
  }

  /** Adds what the server's port must do for it. */
  ListenOptions guard(ListenOptions port) {
    return port.behind(door);
  }

  /** A server that is cut off says so, and holds her all the same, in case all others are too. */
  void hold(HeldRequest waiting, Awaited awaited) {
    if (awaited == Awaited.RECEIPT) {
      ackPost(waiting);
      synchronized (acks) {
        acks.add(waiting, uptime.getAsLong());
      }
    } else if (awaited == Awaited.SESSION && !waiting.isAckedInTurn) {
      ackOpen(waiting);
    }
  }

  private void ackOpen(HeldRequest open) {
    if (!open.ahead) {
      open.hold.beat((peers.isCutOff() ? CastAck.NO_MASKS : CastAck.WORKING).encode());
    }
  }

  private void ackPost(HeldRequest post) {
    boolean reached = board.isReached().getAsBoolean();
    post.hold.beat((reached ? CastAck.WORKING : CastAck.NO_BOARD).encode());
  }

  /** The time on the ticket of one who says hello now. */
  long arrival() {
    return hours.arrival();
  }

  /** Readers may keep half of the sockets that the line leaves, which spares them a handshake. */
  Response greeting(Response plain, boolean reading) {
    return reading && Sockets.open() > Sockets.limit() / 4 ? plain.thenClose() : plain;
  }

  /** An open has come for this lane. {@code queue} sends it on, to be authenticated. */
  void arrive(Request http, HeldRequest waiting, Lane lane, Runnable queue) {
    Response refusal = hours.refusalOfAll();
    if (refusal != null) {
      waiting.answer(refusal);
      return;
    }
    long came = hours.arrival();
    long source = http.caller().source();
    boolean looksUp = http.path().endsWith(OpenHeaders.LOOK_UP);
    // An ack from the line would keep her at a slow server, which she would else have left.
    waiting.isAckedInTurn = http.caller().wentAhead();
    Runnable seat =
        () -> {
          if (waiting.isAckedInTurn) {
            ackOpen(waiting);
          }
          Runnable free = seat(waiting, lane);
          arrivals.put(waiting, new Arrival(came, source, looksUp, free));
          waiting.whenOver(() -> arrivals.remove(waiting));
          queue.run();
        };
    if (http.caller().hasWaited()) {
      seat.run();
    } else {
      Entrance entrance = waiting.ahead ? Entrance.MEMBER : Entrance.CAST;
      Door.Pass place = door.join(entrance, source, new OpensTurn(waiting, seat));
      waiting.hold.onLeave(place::leave);
    }
  }

  private record OpensTurn(HeldRequest waiting, Runnable seat) implements Door.Turn {
    @Override
    public void take(Door.Pass pass) {
      seat.run();
      pass.giveBack();
    }

    @Override
    public void refuse() {
      waiting.answer(CastingSteps.FULL);
    }
  }

  /** The suspects' lane is slow by design, and fetches have limits of their own. */
  private Runnable seat(HeldRequest waiting, Lane lane) {
    if (lane == Lane.SUSPECT || lane == Lane.FETCHING) {
      return () -> {};
    }
    Runnable free = door.hold();
    waiting.whenOver(free);
    return free;
  }

  /** A commit, a response, a test or a fetch has been put in this lane. */
  void stepQueued(HeldRequest waiting, Lane lane) {
    var _ = seat(waiting, lane);
  }

  /** These opens are authentic. Their tickets are signed together. */
  void enter(List<Entrant> entrants) {
    List<LetIn> letIn = entrants.stream().flatMap(entrant -> letIn(entrant).stream()).toList();
    List<Ticket.Arrival> ticketless =
        letIn.stream()
            .filter(LetIn::lacksTicket)
            .map(one -> new Ticket.Arrival(one.member, one.arrival.came))
            .toList();
    Iterator<Ticket> tickets = hours.tickets(ticketless).iterator();
    for (LetIn one : letIn) {
      UnaryOperator<Response> ticketed =
          one.lacksTicket() ? adding(tickets.next()) : UnaryOperator.identity();
      enterAgain(withRiders(one.entrant, one.member, one.arrival, ticketed));
      one.arrival.freeSeat.run();
    }
  }

  /** Empty if she has left, or is refused. */
  private Optional<LetIn> letIn(Entrant entrant) {
    Arrival arrival = arrivals.get(entrant.waiting());
    if (arrival == null) {
      return Optional.empty();
    }
    int member = entrant.request().request().member();
    Response refusal = hours.refusal(member, arrival.came, entrant.open().ticket());
    if (refusal != null) {
      entrant.waiting().answer(refusal);
      return Optional.empty();
    }
    if (credits.take(member)) {
      door.trust(arrival.source);
    }
    return Optional.of(new LetIn(entrant, member, arrival));
  }

  /** Stands in for her open, and adds her ticket and the look-up to its answer. */
  private Entrant withRiders(
      Entrant entrant, int member, Arrival arrival, UnaryOperator<Response> ticketed) {
    HeldRequest hers = entrant.waiting();
    HeldRequest standIn = new HeldRequest(hers.hold, hers.ahead);
    CompletableFuture<UnaryOperator<Response>> found =
        arrival.looksUp
            ? new EarlierVotes(self, board).lookUp(member)
            : CompletableFuture.completedFuture(answer -> answer);
    Futures.then(
        standIn.reply,
        (reply, failure) -> {
          if (reply == null) {
            hers.reply.completeExceptionally(failure);
          } else if (reply.status() != 200) {
            hers.answer(reply);
          } else {
            var _ = found.thenAccept(outcome -> hers.answer(outcome.apply(ticketed.apply(reply))));
          }
        });
    return new Entrant(entrant.request(), entrant.open(), entrant.connection(), standIn);
  }

  private static UnaryOperator<Response> adding(Ticket ticket) {
    return answer -> answer.withHeader(OpenHeaders.TICKET, OpenHeaders.encode(ticket));
  }

  /** She awaits a round. Call it too if her session was dropped before she got it. */
  void enterAgain(Entrant entrant) {
    Seated open = new Seated(entrant, door.hold(), uptime.getAsLong());
    work.tell(() -> opens.add(open));
  }

  /** How many await a round, up to {@code most}. The {@link WorkLoop}'s lock is held. */
  int admissible(int most) {
    return Math.min(most, opens.size());
  }

  /** Gives this round's members. The caller owes one call of {@link #masked} for each. */
  List<Entrant> admit() {
    List<Entrant> entrants = new ArrayList<>();
    for (Seated open : work.ask(() -> opens.take(work.opens()))) {
      if (open.entrant().waiting().hold.hasLeft()) {
        open.freeSeat().run();
      } else {
        opening.add(open.freeSeat());
        inHand.add(open);
        entrants.add(open.entrant());
      }
    }
    admitted.increment(entrants.size());
    return entrants;
  }

  /** An admitted open has enough masks for a ballot, or has ended. */
  void masked() {
    opening.remove().run();
    servedAt = uptime.getAsLong();
    door.served();
  }

  /** That is all that a member comes for after the close, so the seats must follow its rate. */
  void toldOfClose() {
    door.served();
  }

  /** Gives every open that awaits a round this answer. */
  void answerAll(Response answer) {
    for (Seated open : work.ask(() -> opens.take(Integer.MAX_VALUE))) {
      open.freeSeat().run();
      open.entrant().waiting().answer(answer);
    }
  }

  /** A ballot with this server's seal leaves for the board. The caller owes {@link #posted}. */
  void posting(long now) {
    synchronized (posts) {
      posts.posting(now);
    }
  }

  /** The one that left at {@code since} has its answer, or its member has left. */
  void posted(long since, boolean answered) {
    synchronized (posts) {
      posts.posted(since, answered, uptime.getAsLong());
    }
  }

  boolean isBoardStalled() {
    synchronized (posts) {
      return posts.isBoardStalled(uptime.getAsLong());
    }
  }

  int boardMs() {
    synchronized (posts) {
      return posts.boardMs(uptime.getAsLong());
    }
  }

  /** Call it at every tick, from one timer. */
  void tick() {
    List<HeldRequest> held;
    synchronized (acks) {
      held = acks.takeDue(post -> !post.isOver(), uptime.getAsLong());
    }
    held.forEach(this::ackPost);
    hours.tick();
    int late;
    synchronized (posts) {
      late = posts.late(uptime.getAsLong());
    }
    idle += (work.idleShare() - idle) / IDLE_OVER_TICKS;
    door.report(idle, late);
  }

  /** A member may have been kept from this server. */
  void missedHello() {
    missedHellos.incrementAndGet();
  }

  /** Members who are kept at home may come late through no fault. */
  void callsAfter(int ms) {
    atHome.note(ms, uptime.getAsLong());
    if (ms > 0) {
      missedHello();
    }
  }

  /** Grows whenever a member may have been kept from this server. */
  long turnedAway() {
    return door.state().keptWaiting() + (long) shed.count() + missedHellos.get();
  }

  private long longestWait(Door.State line) {
    return line.longestWaitMs() + work.ask(() -> opens.longestWait(uptime.getAsLong()));
  }

  boolean hasLine() {
    return longestWait(door.state()) >= LINE_AFTER;
  }

  boolean hasFewCallers() {
    return door.hasFewCallers();
  }

  /** As in {@link ServerLoad}. */
  int lineMs() {
    long forRound = work.ask(() -> opens.longestWait(uptime.getAsLong()));
    long inside = Math.max(forRound >= LINE_AFTER ? forRound : 0, longestInHand() - IN_HAND);
    return (int) Math.min(door.state().waitMs() + inside, WaitingLine.LONGEST);
  }

  private long longestInHand() {
    synchronized (inHand) {
      for (Seated oldest; (oldest = inHand.peek()) != null; inHand.remove()) {
        if (!oldest.entrant().waiting().isOver()) {
          return uptime.getAsLong() - oldest.since();
        }
      }
      return 0;
    }
  }

  /** Members who wait where the server cannot tell who they are: in the line, or at home. */
  UnfinishedStatus unseen() {
    Door.State line = door.state();
    return new UnfinishedStatus(line.waiting(), atHome.latest() + line.longestWaitMs());
  }

  LineStatus status(List<Integer> silent, List<Integer> unreached) {
    Door.State line = door.state();
    long longest = longestWait(line);
    boolean lacksBoard = 2 * line.takenByPosts() > line.seats();
    String shortOf = lacksBoard ? "board" : peers.isCutOff() ? "authorities" : "cpu";
    // Posts leave one seat, so a few members get their masks even while the board is stalled.
    boolean standsStill =
        longest >= STANDS_STILL
            && (uptime.getAsLong() - servedAt >= STANDS_STILL || (lacksBoard && isBoardStalled()));
    return new LineStatus(
        line.waiting() + work.ask(opens::size),
        atHome.longest(longest, uptime.getAsLong()),
        standsStill ? -1 : atHome.latest() + lineMs(),
        longest >= LINE_AFTER ? shortOf : "",
        Sockets.areShort(),
        silent,
        unreached);
  }
}
