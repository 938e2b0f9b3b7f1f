package org.quorate.net;

import io.micrometer.core.instrument.FunctionCounter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Tasks;
import org.quorate.base.TokenBucket;
import org.quorate.net.admission.Seats;
import org.quorate.net.admission.WaitingLine;
import org.quorate.net.admission.WaitingLine.Waiter;

/**
 * Runs a port's two lines: the members', and a small one for everybody else, which nothing that
 * members do can stop. No handshake is paid for before its turn. Thread-safe.
 */
public final class Door {
  /** Where only handshakes take seats, these allow about 200 a second: an eighth of a core. */
  private static final int SPARE_SEATS_PER_CORE = 64;

  /** More than can be on their way from the kernel's queue to the line. */
  private static final int SPARE_PLACES = 64;

  /** Sockets from sources with no credit that are read, for each core: more than can be seated. */
  private static final int UNTRUSTED_PER_SECOND = 200;

  private static final int MOST_PEERS_SOURCES = 4_096;

  private static final int LEAST_SIDE_PLACES = 256;

  /** How often a line looks for free seats. */
  private static final Duration LOOK_EVERY = Duration.ofMillis(5);

  /** What a caller waits to do. One of the two is called, once, on any thread. */
  public interface Turn {
    /** It must not block, and owes one call of {@link Pass#begun}. */
    void take(Pass pass);

    /** The line has no place for her, or she has waited too long. */
    void refuse();
  }

  /**
   * The members' line at one moment.
   *
   * @param waiting members in it, without a flood's callers
   * @param waitMs what a newcomer would wait
   * @param keptWaiting how many callers have ever had to wait in it
   */
  public record State(
      int waiting,
      int untrusted,
      int waitMs,
      long longestWaitMs,
      long keptWaiting,
      int seats,
      int taken,
      int takenByPosts,
      long given) {}

  /** One caller's place in a line, and then her seat. */
  public final class Pass {
    private final WaitingLine<Pass> line;
    private final Turn turn;
    private final long source;
    private final Waiter<Pass> waiter;

    private volatile boolean hasSeat = true;

    private Pass(WaitingLine<Pass> line, Turn turn, long source, boolean hasCast) {
      this.line = line;
      this.turn = turn;
      this.source = source;
      waiter = line.join(this, source, hasCast, millis.getAsLong());
    }

    /** False if her handshake went ahead without a seat, so that an open must still wait. */
    boolean hasSeat() {
      return hasSeat;
    }

    /** False if her turn has come, or she has been refused. */
    public boolean leave() {
      synchronized (Door.this) {
        return line.hangUp(waiter, millis.getAsLong());
      }
    }

    /** The server has done its part of her turn. */
    public void begun() {
      synchronized (Door.this) {
        line.seats.begun(waiter, millis.getAsLong());
      }
    }

    /** In place of {@link #begun}, for a caller whose work holds a seat of its own. */
    public void giveBack() {
      synchronized (Door.this) {
        line.seats.giveBack(waiter);
      }
    }

    /** Peers need no seats, so only those who fail to prove a peer's key slow their line. */
    void provedPeer() {
      synchronized (Door.this) {
        line.seats.giveBack(waiter);
        line.trust(source, millis.getAsLong());
        peersSources.addLast(source);
        if (peersSources.size() > MOST_PEERS_SOURCES) {
          peersSources.removeFirst();
        }
      }
    }
  }

  private final WaitingLine<Pass> members;
  private final WaitingLine<Pass> side;
  private final LongSupplier millis;
  private final BiConsumer<Duration, Runnable> timer;
  private final TokenBucket untrusted;

  /** Where peers have lately come from. A proxy that names no callers is among them. */
  private final SequencedSet<Long> peersSources = new LinkedHashSet<>();

  private int sparePlaces;
  private boolean looking;
  private long keptWaiting;

  /** The door of a {@link SharedPort}, which this one's members pass first. */
  private volatile @Nullable Door outer;

  private long keptOutsideBefore;

  Door(Seats seats, int cores, LongSupplier millis, BiConsumer<Duration, Runnable> timer) {
    this.millis = millis;
    this.timer = timer;
    int rate = UNTRUSTED_PER_SECOND * cores;
    untrusted = new TokenBucket(rate, 1_000_000_000L / rate, () -> millis.getAsLong() * 1_000_000);
    members = new WaitingLine<>(seats, Sockets.limit() / 2);
    side = new WaitingLine<>(new Seats(SPARE_SEATS_PER_CORE, cores), LEAST_SIDE_PLACES);
  }

  /** For a server that reports its work, so that its seats follow its speed. */
  public static Door forSealer(int cores, LongSupplier millis, Network network) {
    Seats seats = new Seats(SPARE_SEATS_PER_CORE, cores);
    return new Door(seats, cores, millis, network::after);
  }

  /** For a port whose strangers matter less than the process's other work. */
  public static Door plain(int cores, BiConsumer<Duration, Runnable> timer) {
    long start = System.nanoTime();
    LongSupplier millis = () -> (System.nanoTime() - start) / 1_000_000;
    return new Door(new Seats(SPARE_SEATS_PER_CORE, cores), cores, millis, timer);
  }

  /**
   * Whether a socket that has just been accepted is worth reading. To read a hello and keep it in a
   * line costs a good part of a handshake, so most of a flood is closed unread.
   */
  synchronized boolean reads(long source) {
    if ((members.isTrusted(source) && side.isTrusted(source)) || peersSources.contains(source)) {
      return true;
    }
    return untrusted.trySpend(1);
  }

  /** Her turn may be taken before this returns. {@code source} is as in {@link Caller}. */
  public Pass join(Entrance entrance, long source, Turn turn) {
    return join(entrance, source, turn, false);
  }

  /** The same for a handshake, which {@link WaitingLine#passesUnseated may need no seat}. */
  Pass joinForHandshake(Entrance entrance, long source, Turn turn) {
    return join(entrance, source, turn, true);
  }

  private Pass join(Entrance entrance, long source, Turn turn, boolean isHandshake) {
    List<Runnable> due = new ArrayList<>(1);
    Pass pass;
    synchronized (this) {
      WaitingLine<Pass> line = entrance == Entrance.SIDE ? side : members;
      pass = new Pass(line, turn, source, entrance == Entrance.CAST);
      long before = line.given();
      boolean wasEmpty = line.size() == 1;
      advance(line, due);
      if (isHandshake && line.passesUnseated(pass.waiter, millis.getAsLong())) {
        pass.hasSeat = false;
        due.add(() -> turn.take(pass));
      }
      if (entrance != Entrance.SIDE && !(wasEmpty && line.given() > before)) {
        keptWaiting++;
      }
      lookLater(due);
    }
    Tasks.runEach(due);
    return pass;
  }

  private void advance(WaitingLine<Pass> line, List<Runnable> due) {
    long now = millis.getAsLong();
    for (Waiter<Pass> next; (next = line.next(now)) != null; ) {
      Pass pass = next.who;
      due.add(() -> pass.turn.take(pass));
    }
    line.trim(now).forEach(out -> due.add(out.who.turn::refuse));
  }

  private void lookLater(List<Runnable> due) {
    if (!looking && members.size() + side.size() > 0) {
      looking = true;
      due.add(() -> timer.accept(LOOK_EVERY, this::look));
    }
  }

  private void look() {
    List<Runnable> due = new ArrayList<>();
    synchronized (this) {
      looking = false;
      advance(side, due);
      advance(members, due);
      lookLater(due);
    }
    Tasks.runEach(due);
  }

  /** Takes a seat for a request, free or not. The task gives it back, however often it is run. */
  public synchronized Runnable hold() {
    members.seats.hold();
    AtomicBoolean held = new AtomicBoolean(true);
    return () -> {
      if (held.getAndSet(false)) {
        synchronized (this) {
          members.seats.release();
        }
      }
    };
  }

  /** See {@link Seats#served}. */
  public synchronized void served() {
    members.seats.served(millis.getAsLong());
  }

  /** See {@link Seats#setIdle} and {@link Seats#setLatePosts}. */
  public synchronized void report(double idle, int latePosts) {
    members.seats.setIdle(idle);
    members.seats.setLatePosts(latePosts);
  }

  /** See {@link WaitingLine#hasFewCallers}. */
  public synchronized boolean hasFewCallers() {
    return members.hasFewCallers(millis.getAsLong());
  }

  /** A caller from this source has proved that she is a member. */
  public synchronized void trust(long source) {
    members.trust(source, millis.getAsLong());
    Door first = outer;
    if (first != null) {
      first.trust(source);
    }
  }

  /**
   * From now on a wait at that door counts as a wait at this one, and this one's members earn
   * credit there too. So a member whom another vote's crowd has delayed keeps her right to the
   * grace period.
   */
  synchronized void standBehind(Door first) {
    keptOutsideBefore = first.state().keptWaiting();
    outer = first;
  }

  /**
   * Fits the lines to its port's share of the sockets. The members' may fill half, and the rest are
   * for those inside. False while members fill it: newcomers are then better left in the kernel.
   */
  synchronized boolean hasRoomWithin(int sockets) {
    members.setPlaces(Math.ceilDiv(sockets, 2));
    side.setPlaces(Math.max(LEAST_SIDE_PLACES, sockets / 16));
    sparePlaces = Math.min(SPARE_PLACES, sockets / 16);
    return hasRoom();
  }

  private boolean hasRoom() {
    return members.room() > sparePlaces;
  }

  public synchronized State state() {
    long now = millis.getAsLong();
    Door first = outer;
    State outside = first == null ? null : first.state();
    return new State(
        members.trustedSize(),
        members.size() - members.trustedSize(),
        // Nobody knows how many wait in the kernel behind a full line.
        (hasRoom() ? members.waitMs(now) : WaitingLine.LONGEST)
            + (outside == null ? 0 : outside.waitMs()),
        members.longestWait(now),
        keptWaiting + (outside == null ? 0 : outside.keptWaiting() - keptOutsideBefore),
        members.seats.count(now),
        members.seats.taken(now),
        members.seats.heldByPosts(now),
        members.given());
  }

  public void addTo(Metrics metrics) {
    metrics.gauge("quorate.door.waiting", "Members in the line", () -> state().waiting());
    metrics.gauge(
        "quorate.door.untrusted",
        "Callers in the line whose networks bring too few members",
        () -> state().untrusted());
    metrics.gauge(
        "quorate.door.wait.seconds", "What a newcomer would wait", () -> state().waitMs() / 1e3);
    metrics.gauge("quorate.door.seats", "The seats that there are", () -> state().seats());
    metrics.gauge("quorate.door.seats.taken", "The seats in use", () -> state().taken());
    FunctionCounter.builder("quorate.door.admitted", this, door -> door.state().given())
        .description("Seats given to callers from the members' line")
        .register(metrics.registry());
  }
}
