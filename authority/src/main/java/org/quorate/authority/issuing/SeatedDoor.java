package org.quorate.authority.issuing;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
 * arithmetic is done. A post holds one only while it is late. See journal/front-door.md.
 */
final class SeatedDoor implements FrontDoor {
  /** Members who have waited this long are a line. A shorter wait is only a batch gathering. */
  private static final int LINE_AFTER = 250;

  /** A code earns its source credit this seldom, so it buys fewer seats than it may send opens. */
  private static final Duration CREDIT_EVERY = Duration.ofSeconds(10);

  private static final int CREDIT_BURST = 4;

  /** The workers' idle time is averaged over about so many ticks. */
  private static final int IDLE_OVER_TICKS = 20;

  /** What is known of an open before it is authenticated. */
  private record Arrival(long came, long source, boolean looksUp, Runnable freeSeat) {}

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

  /** Under its own lock. */
  private final AwaitedPosts posts = new AwaitedPosts();

  /** By the wall clock, so time that another process or the host takes counts as busy. */
  private double idle;

  SeatedDoor(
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

  @Override
  public ListenOptions guard(ListenOptions port) {
    return port.behind(door);
  }

  /** A server that is cut off says so, and holds her all the same, in case all others are too. */
  @Override
  public void hold(HeldRequest waiting, Awaited awaited) {
    if (awaited == Awaited.RECEIPT) {
      boolean reached = board.isReached().getAsBoolean();
      waiting.hold.beat((reached ? CastAck.WORKING : CastAck.NO_BOARD).encode());
    } else if (awaited == Awaited.SESSION && !waiting.ahead) {
      waiting.hold.beat((peers.isCutOff() ? CastAck.NO_MASKS : CastAck.WORKING).encode());
    }
  }

  @Override
  public long arrival() {
    return hours.arrival();
  }

  @Override
  public boolean skipsLookUps() {
    return false;
  }

  /** Readers may keep half of the sockets that the line leaves, which spares them a handshake. */
  @Override
  public Response greeting(Response plain, boolean reading) {
    return reading && Sockets.open() > Sockets.limit() / 4 ? plain.thenClose() : plain;
  }

  @Override
  public void arrive(Request http, HeldRequest waiting, Lane lane, Runnable queue) {
    Response refusal = hours.refusalOfAll();
    if (refusal != null) {
      waiting.answer(refusal);
      return;
    }
    long came = hours.arrival();
    long source = http.caller().source();
    boolean looksUp = http.path().endsWith(OpenHeaders.LOOK_UP);
    Runnable seat =
        () -> {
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
      pass.begun();
      seat.run();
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

  @Override
  public void stepQueued(HeldRequest waiting, Lane lane) {
    var _ = seat(waiting, lane);
  }

  @Override
  public void enter(Entrant entrant) {
    Arrival arrival = arrivals.get(entrant.waiting());
    if (arrival == null) {
      return;
    }
    int member = entrant.request().request().member();
    Response refusal = hours.refusal(member, arrival.came, entrant.open().ticket());
    if (refusal != null) {
      entrant.waiting().answer(refusal);
      return;
    }
    if (credits.take(member)) {
      door.trust(arrival.source);
    }
    enterAgain(withRiders(entrant, member, arrival));
    arrival.freeSeat.run();
  }

  /** Stands in for her open, and adds her ticket and the look-up to its answer. */
  private Entrant withRiders(Entrant entrant, int member, Arrival arrival) {
    HeldRequest hers = entrant.waiting();
    HeldRequest standIn = new HeldRequest(hers.hold, hers.ahead);
    UnaryOperator<Response> ticketed =
        entrant.open().ticket() == null ? ticket(member, arrival.came) : UnaryOperator.identity();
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

  private UnaryOperator<Response> ticket(int member, long came) {
    Ticket ticket = hours.ticket(member, came);
    return answer -> answer.withHeader(OpenHeaders.TICKET, OpenHeaders.encode(ticket));
  }

  @Override
  public void enterAgain(Entrant entrant) {
    Seated open = new Seated(entrant, door.hold(), uptime.getAsLong());
    work.tell(() -> opens.add(open));
  }

  @Override
  public int admissible(int most) {
    return Math.min(most, opens.size());
  }

  @Override
  public List<Entrant> admit() {
    List<Entrant> entrants = new ArrayList<>();
    for (Seated open : work.ask(() -> opens.take(work.opens()))) {
      if (open.entrant().waiting().hold.hasLeft()) {
        open.freeSeat().run();
      } else {
        opening.add(open.freeSeat());
        entrants.add(open.entrant());
      }
    }
    admitted.increment(entrants.size());
    return entrants;
  }

  @Override
  public void masked() {
    opening.remove().run();
    door.served();
  }

  @Override
  public void answerAll(Response answer) {
    for (Seated open : work.ask(() -> opens.take(Integer.MAX_VALUE))) {
      open.freeSeat().run();
      open.entrant().waiting().answer(answer);
    }
  }

  @Override
  public void posting(long now) {
    synchronized (posts) {
      posts.posting(now);
    }
  }

  @Override
  public void posted(long since, boolean answered) {
    synchronized (posts) {
      posts.posted(since, answered, uptime.getAsLong());
    }
  }

  @Override
  public boolean isBoardStalled() {
    synchronized (posts) {
      return posts.isBoardStalled(uptime.getAsLong());
    }
  }

  @Override
  public int boardMs() {
    synchronized (posts) {
      return posts.boardMs(uptime.getAsLong());
    }
  }

  @Override
  public void tick() {
    hours.tick();
    int late;
    synchronized (posts) {
      late = posts.late(uptime.getAsLong());
    }
    idle += (work.idleShare() - idle) / IDLE_OVER_TICKS;
    door.report(idle, late);
  }

  @Override
  public void missedHello() {
    missedHellos.incrementAndGet();
  }

  @Override
  public long turnedAway() {
    return door.state().keptWaiting() + (long) shed.count() + missedHellos.get();
  }

  private long longestWait(Door.State line) {
    return line.longestWaitMs() + work.ask(() -> opens.longestWait(uptime.getAsLong()));
  }

  @Override
  public boolean hasLine() {
    return longestWait(door.state()) >= LINE_AFTER;
  }

  @Override
  public int lineMs() {
    long forRound = work.ask(() -> opens.longestWait(uptime.getAsLong()));
    long whole = door.state().waitMs() + (forRound >= LINE_AFTER ? forRound : 0);
    return (int) Math.min(whole, WaitingLine.LONGEST);
  }

  @Override
  public UnfinishedStatus unseen() {
    Door.State line = door.state();
    return new UnfinishedStatus(line.waiting(), line.longestWaitMs());
  }

  @Override
  public LineStatus status(List<Integer> silent, List<Integer> unreached) {
    Door.State line = door.state();
    long longest = longestWait(line);
    String shortOf =
        2 * line.takenByPosts() > line.seats() ? "board" : peers.isCutOff() ? "authorities" : "cpu";
    return new LineStatus(
        line.waiting() + work.ask(opens::size),
        0,
        longest,
        lineMs(),
        longest >= LINE_AFTER ? shortOf : "",
        Sockets.areShort(),
        silent,
        unreached);
  }
}
