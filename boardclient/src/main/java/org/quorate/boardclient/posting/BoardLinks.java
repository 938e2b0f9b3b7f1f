package org.quorate.boardclient.posting;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Backoff;
import org.quorate.base.Waves;
import org.quorate.net.Endpoint;

/**
 * A sealer's links to the board: one to each replica, however many workers that has. It says which
 * link takes the next post. Times are in milliseconds, by a clock that never goes back. Not
 * thread-safe.
 *
 * <p>Posts go to the nearest replica that is well and has room, and by the {@link DutyRota} among
 * those that are equally near. Each worker's {@link Pulse} shows both. A link leads to a worker
 * that its replica has put on {@link Duty}, and to a sibling only while that one fails its pulse or
 * is passed over for {@link Deafness}.
 *
 * <p>Each link has a window of posts, which grows by one with each receipt. A refusal halves it,
 * and blames nobody. A link that holds a post back while others serve theirs is benched: it sits
 * out for a while, and must then serve one post alone. At most f links are benched, so no load can
 * take the board away from a sealer.
 */
final class BoardLinks {
  /** One link may carry all of a busy sealer's posts, through a stall of half a second. */
  private static final int MAX_WINDOW = 2048;

  /** Round trips that differ by no more than this are equally near. */
  private static final long NEAR_MS = 10;

  /**
   * A link tries this many of its replica's workers for one that is well, and more only while none
   * answers.
   */
  private static final int WORKERS_TRIED = 4;

  /** This many posts in a row take the same link, so their receipts share a packet and a head. */
  private static final int RUN = 8;

  /** The rest after a refusal. */
  private static final long REST_MS = 200;

  /**
   * A benched link sits out this many receipts, and twice as many after each further fault. So its
   * trials are too few to move the 99th percentile, however busy or quiet the sealer is.
   */
  private static final long FIRST_BENCH = 256;

  private static final int MAX_DOUBLINGS = 5;

  /** Longer than the longest time on the bench, so a link that is still bad is not forgiven. */
  private static final long FORGIVEN_AFTER = 2 * (FIRST_BENCH << MAX_DOUBLINGS);

  /** This many receipts by a link work off one of its faults. */
  private static final int RECEIPTS_PER_FAULT = 2048;

  /** So many receipts by a link excuse one late post, and it saves up for so many of those. */
  private static final int RECEIPTS_PER_EXCUSE = 32;

  private static final int MOST_EXCUSES = 128;

  /** The way to one replica. */
  static final class Link {
    private final int replica;
    private int unanswered;
    private int window = MAX_WINDOW;
    private long restUntil = Long.MIN_VALUE;
    private boolean benched;
    private int credit;
    private long newestServed = Long.MIN_VALUE;

    /** These three count in the sealer's receipts. */
    private final Backoff bench = new Backoff(FIRST_BENCH, MAX_DOUBLINGS, RECEIPTS_PER_FAULT);

    private long lastServed;

    private long forgivenAt;

    private long benchedAt = Long.MIN_VALUE;

    /** The workers that its replica named last, or none. */
    private List<Integer> onDuty = List.of();

    /** The worker that it leads to. */
    private Pulse pulse;

    /** The last of its workers to have been measured. Siblings are taken to be alike. */
    private Pulse measured;

    private Link(int replica, Pulse pulse) {
      this.replica = replica;
      this.pulse = pulse;
      measured = pulse;
    }

    Pulse pulse() {
      return pulse;
    }

    /** A dead worker's sibling may well be dead too, so it must answer a ping first. */
    private boolean isWell(long now) {
      return pulse.isWell(now) && (pulse.hasAnswered() || !measured.isMeasured());
    }

    /** Whether a post on this link may well be lost. */
    boolean isOnTrial() {
      return window == 1;
    }
  }

  private final List<Link> links;
  private final IntFunction<List<Endpoint>> workers;
  private final DutyRota rota;
  private final double seat;
  private final int authorities;
  private final Map<Endpoint, Pulse> pulses = new HashMap<>();

  /** How many of the equally near replicas take posts at a time. */
  private int replicasOnDuty = 1;

  private long usualDistanceMs;
  private long receipts;
  private int posts;
  private int lastResort;

  /**
   * Takes each replica's workers, which may grow in number.
   *
   * @param seat from 0 up to 1. Sealers with like seats post to the same workers
   */
  BoardLinks(
      int replicas,
      int authorities,
      IntFunction<List<Endpoint>> workers,
      DutyRota rota,
      double seat) {
    this.authorities = authorities;
    this.workers = workers;
    this.rota = rota;
    this.seat = seat;
    links =
        IntStream.rangeClosed(1, replicas)
            .mapToObj(replica -> new Link(replica, pulse(workers.apply(replica).getFirst())))
            .toList();
  }

  /** Any run of multiples of the golden ratio lies evenly between 0 and 1. */
  static double seatOf(int sealer) {
    return (sealer * (Math.sqrt(5) - 1) / 2) % 1;
  }

  private Pulse pulse(Endpoint worker) {
    return pulses.computeIfAbsent(worker, Pulse::new);
  }

  /**
   * Chooses each link's worker anew, and returns those that are to be pinged. Call it before the
   * links are used, and every {@link Pulse#TICK_MS} while they are.
   */
  List<Pulse> tick(long now) {
    sizeRota();
    List<Pulse> due = new ArrayList<>();
    for (Link link : links) {
      if (receipts >= link.forgivenAt) {
        link.bench.forgive();
      }
      chooseWorker(link, due, now);
    }
    return due;
  }

  /** Goes through the replica's workers in {@link Waves}, as far as the first that is well. */
  private void chooseWorker(Link link, List<Pulse> due, long now) {
    List<Endpoint> all = workers.apply(link.replica);
    int usual =
        link.onDuty.isEmpty()
            ? Duty.worker(0, link.replica, links.size(), all.size())
            : link.onDuty.get((int) (seat * link.onDuty.size()));
    int well = -1;
    boolean oneAnswers = false;
    for (int rank = 0; rank < all.size() && well < 0 && (rank < WORKERS_TRIED || !oneAnswers); ) {
      for (int end = Math.min(all.size(), rank + Waves.after(rank)); rank < end; rank++) {
        Pulse pulse = pulse(all.get((usual + rank) % all.size()));
        pulse.tick(now);
        pulse.takeNamed().ifPresent(named -> link.onDuty = named);
        if (pulse.takesPing(link.unanswered > 0, rank < WORKERS_TRIED, now)) {
          due.add(pulse);
        }
        boolean deaf = pulse.deafness().isPassedOver(now);
        well = well < 0 && pulse.isWell(now) && !deaf ? rank : well;
        oneAnswers |= !pulse.isUnreachable() && !deaf;
      }
    }
    Pulse chosen = pulse(all.get((usual + Math.max(0, well)) % all.size()));
    if (!chosen.equals(link.pulse) && chosen.deafness().isSuspect()) {
      link.window = 1;
    }
    link.pulse = chosen;
    link.measured = link.pulse.isMeasured() ? link.pulse : link.measured;
  }

  /** Sealers elsewhere have as many replicas near them as this one has, and post to those. */
  private void sizeRota() {
    List<Pulse> measured =
        links.stream().map(link -> link.measured).filter(Pulse::isMeasured).toList();
    long nearest = measured.stream().mapToLong(Pulse::distanceMs).min().orElse(0);
    int[] cores =
        measured.stream()
            .filter(pulse -> pulse.distanceMs() <= nearest + NEAR_MS)
            .mapToInt(pulse -> pulse.duty().cores())
            .sorted()
            .toArray();
    if (2 * measured.size() > links.size()) {
      int sites = Math.min(authorities, measured.size() / cores.length);
      replicasOnDuty = rota.onDuty(sites, cores[cores.length / 2]);
      usualDistanceMs =
          measured.stream().mapToLong(Pulse::distanceMs).sorted().toArray()[measured.size() / 2];
    }
  }

  /** The median round trip to a replica, or 0 until most are known. */
  long usualDistanceMs() {
    return usualDistanceMs;
  }

  /** If more than f replicas seem to fail, the trouble is the board's or this sealer's. */
  boolean fewAreFailing() {
    return links.stream().filter(link -> link.pulse.isFailing()).count() <= faults();
  }

  /** How many replicas may be faulty. */
  int faults() {
    return (links.size() - 1) / 3;
  }

  int untilDepartureMs() {
    return rota.untilDepartureMs();
  }

  boolean anyHasRoom(long now) {
    return links.stream().anyMatch(link -> hasRoom(link, now));
  }

  /**
   * One of the first few of the nearest links that have room, from the rota's turn on, or null if
   * none has room. A link that is not well is taken only if no other has room.
   */
  @Nullable Link next(Predicate<Link> allowed, long now) {
    Predicate<Link> usable = link -> hasRoom(link, now) && allowed.test(link);
    Link well = nextNearest(usable.and(link -> link.isWell(now)));
    return well != null ? well : nextNearest(usable);
  }

  private @Nullable Link nextNearest(Predicate<Link> usable) {
    long nearest = Long.MAX_VALUE;
    for (Link link : links) {
      if (link.measured.distanceMs() < nearest && usable.test(link)) {
        nearest = link.measured.distanceMs();
      }
    }
    long first = rota.turn();
    List<Link> open = new ArrayList<>();
    for (int i = 0; i < links.size() && open.size() < replicasOnDuty; i++) {
      Link link = links.get(Math.floorMod(first + i, links.size()));
      if (link.measured.distanceMs() - NEAR_MS <= nearest && usable.test(link)) {
        open.add(link);
      }
    }
    return open.isEmpty() ? null : open.get(Math.floorMod(posts++ / RUN, open.size()));
  }

  /** As {@link #next}, or else each allowed link in turn, with or without room. */
  @Nullable Link nextAtAll(Predicate<Link> allowed, long now) {
    Link link = next(allowed, now);
    for (int i = 0; link == null && i < links.size(); i++) {
      lastResort = (lastResort + 1) % links.size();
      link = allowed.test(links.get(lastResort)) ? links.get(lastResort) : null;
    }
    return link;
  }

  /** A worker for a question that no post depends on. */
  Endpoint forLookUp(long now) {
    Link link = next(one -> !one.isOnTrial(), now);
    return (link != null ? link : links.get(Math.floorMod(rota.turn(), links.size())))
        .pulse.worker();
  }

  private boolean hasRoom(Link link, long now) {
    return now >= link.restUntil
        && (!link.benched || link.bench.isOver(receipts))
        && link.unanswered < link.window;
  }

  /** Takes a place in the link's window until {@link #release}, and says where to send. */
  Pulse take(Link link) {
    link.unanswered++;
    return link.pulse;
  }

  void release(Link link) {
    link.unanswered--;
  }

  /** A post that was sent at that time has its receipt, for this position. */
  void served(Link link, long sentAt, long position) {
    rota.receipt(position);
    link.lastServed = ++receipts;
    if (sentAt > link.benchedAt) {
      link.bench.answered();
      link.credit = Math.min(link.credit + 1, MOST_EXCUSES * RECEIPTS_PER_EXCUSE);
      link.newestServed = Math.max(link.newestServed, sentAt);
      link.benched = false;
      link.window = Math.min(MAX_WINDOW, link.window + 1);
    }
  }

  /** The worker cannot take a post just now, or could not be reached. */
  void refused(Link link, long now) {
    link.window = Math.clamp(link.unanswered / 2, 1, link.window);
    link.restUntil = Math.max(link.restUntil, now + REST_MS);
  }

  /**
   * Tells whether to overlook a late post, and charges the link if so. A lost packet holds up one
   * batch while later ones pass it, and to leave a near replica for that would cost every post a
   * round trip.
   */
  boolean excuse(Link link, long sentAt) {
    boolean excused =
        link.measured.distanceMs() + NEAR_MS < usualDistanceMs
            && link.newestServed > sentAt
            && link.credit >= RECEIPTS_PER_EXCUSE;
    link.credit -= excused ? RECEIPTS_PER_EXCUSE : 0;
    return excused;
  }

  /** The worker held a post back, or gave a false answer. Posts that left together count once. */
  void bench(Link link, long sentAt, long now) {
    if (sentAt > link.benchedAt) {
      link.benchedAt = now;
      link.forgivenAt = receipts + FORGIVEN_AFTER;
      link.benched = true;
      link.window = 1;
      link.bench.failed(receipts);
      List<Link> benched = links.stream().filter(one -> one.benched).toList();
      if (benched.size() > faults()) {
        // One of them is honest, and likeliest the one that served last.
        Link best =
            benched.stream().max(Comparator.comparingLong(one -> one.lastServed)).orElseThrow();
        best.benched = false;
        best.window = MAX_WINDOW;
      }
    }
  }
}
