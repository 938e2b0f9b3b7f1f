package org.quorate.lab.independent;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.stream.Collectors.toMap;
import static org.quorate.lab.independent.Recording.Outcome.ALREADY_VOTED;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.quorate.lab.independent.Recording.Outcome;
import org.quorate.lab.independent.Recording.Vote;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.roll.Credential;
import org.quorate.voter.casting.Prepared;
import org.quorate.voter.casting.Visit;
import org.quorate.voter.casting.VotingClient;
import org.quorate.voter.visit.Observer;
import org.quorate.voter.visit.Verdict;

/**
 * Members who arrive at a steady rate, half at home and half in booths, and use the real client.
 */
final class Electorate implements AutoCloseable {
  record Holder(String person, Credential code) {}

  static final int EVERYONE = Integer.MAX_VALUE;

  private static final int PER_SECOND = 80;
  private static final int BOOTHS = 4;
  private static final byte[] NONE = {};

  private final Manifest manifest;
  private final Recording recording;
  private final HttpNetwork network;
  private final VotingClient client;
  private final List<VotingClient> booths = new ArrayList<>();
  private final List<Neighbours> neighbours = new ArrayList<>();
  private final Queue<Holder> waiting = new ConcurrentLinkedQueue<>();
  private final ExecutorService visits = Executors.newVirtualThreadPerTaskExecutor();
  private final ScheduledExecutorService door = Executors.newSingleThreadScheduledExecutor();
  private final AtomicInteger inside = new AtomicInteger();
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
  private final AtomicInteger admissions = new AtomicInteger(EVERYONE);
  private volatile boolean arriving;

  Electorate(Manifest manifest, Map<String, String> codes, HttpNetwork network, Recording seen) {
    this.manifest = manifest;
    this.network = network;
    recording = seen;
    client = new VotingClient(manifest, new RecordedNetwork(network, seen), 3);
    for (int i = 0; i < BOOTHS; i++) {
      booths.add(client.over(new RecordedNetwork(network.withOwnConnections(), seen)));
    }
    codes.forEach((id, code) -> waiting.add(new Holder(id, Credential.parse(manifest, code))));
    var _ = door.scheduleAtFixedRate(this::admit, 0, 1_000_000 / PER_SECOND, MICROSECONDS);
  }

  void arriving(boolean now) {
    arriving = now;
  }

  /** The steady arrivals stop after so many more. */
  void admitAtMost(int count) {
    admissions.set(count);
  }

  /** So many more members come from home within this time, on top of the steady rate. */
  void rush(int count, Duration within) {
    rush(count, within, new CountDownLatch(0));
  }

  /** The same, but they read until {@code go} opens. */
  void rush(int count, Duration within, CountDownLatch go) {
    for (Holder her : reserve(count)) {
      visit(
          () -> {
            Thread.sleep(random().nextLong(within.toMillis()));
            return atHome(her, go);
          });
    }
  }

  /**
   * Gets a rush ready that needs more files than this process has, and returns what starts it. Each
   * of its processes counts as one visit.
   */
  Runnable largeRush(int count, Duration within) throws IOException {
    int first = neighbours.size();
    for (int left = count, parts = Math.ceilDiv(count, Neighbours.MOST); parts > 0; parts--) {
      Map<String, String> codes =
          reserve(left / parts).stream()
              .collect(toMap(Holder::person, her -> her.code.code(manifest)));
      left -= codes.size();
      neighbours.add(
          new Neighbours(
              new Neighbours.Part(recording.manifest, recording.paper, codes, within.toMillis())));
    }
    List<Neighbours> these = List.copyOf(neighbours.subList(first, neighbours.size()));
    for (Neighbours some : these) {
      some.awaitReady();
    }
    return () -> these.forEach(some -> visit(() -> some.rush(recording, failures)));
  }

  /** Members who will not arrive by themselves. */
  List<Holder> reserve(int count) {
    return Stream.generate(waiting::remove).limit(count).toList();
  }

  int inside() {
    return inside.get();
  }

  Queue<Throwable> failures() {
    return failures;
  }

  /** Runs a visit on its own thread. */
  void visit(Callable<?> visit) {
    inside.incrementAndGet();
    visits.execute(
        () -> {
          try {
            visit.call();
          } catch (Exception e) {
            failures.add(e);
          } finally {
            inside.decrementAndGet();
          }
        });
  }

  private void admit() {
    if (!arriving || admissions.getAndDecrement() <= 0) {
      return;
    }
    Holder next = waiting.poll();
    if (next != null) {
      visit(() -> behave(next));
    } else {
      arriving = false;
      failures.add(new IllegalStateException("no member is left to vote: the run was too slow"));
    }
  }

  private Verdict behave(Holder her) throws Exception {
    int kind = random().nextInt(100);
    if (kind < 4) {
      Callable<Verdict> rival = prepare(her, false);
      Callable<Verdict> own = prepare(her, false);
      visit(rival);
      return own.call();
    }
    if (kind < 7) {
      prepare(her, true).call();
    }
    Verdict verdict = random().nextBoolean() ? atHome(her) : inBooth(her);
    if (kind >= 95) {
      return random().nextBoolean() ? atHome(her) : inBooth(her);
    }
    if (kind >= 90 && verdict instanceof Verdict.Receipt first) {
      Verdict again = booth().post(her.code.member(), first.ballot(), client.anyReplica()).get();
      ProofCheck.require(
          again instanceof Verdict.Receipt same && same.position() == first.position(),
          her.person + " posted her ballot again, and got " + again);
    }
    return verdict;
  }

  Verdict atHome(Holder her) throws Exception {
    return atHome(her, new CountDownLatch(0));
  }

  /** She reads for up to 3 s more. One in ten changes her mind after the review. */
  private Verdict atHome(Holder her, CountDownLatch go) throws Exception {
    try (Network own = new RecordedNetwork(network.withOwnConnections(), recording)) {
      VotingClient hers = client.atHome(own);
      long began = System.currentTimeMillis();
      Visit visit = hers.arrive(her.code, Observer.NONE);
      boolean[] reviewed = recording.paper.draw(random());
      boolean[] answers = random().nextInt(10) == 0 ? recording.paper.draw(random()) : reviewed;
      go.await();
      Thread.sleep(random().nextInt(500, 2500));
      var _ = visit.review(reviewed);
      Thread.sleep(500);
      Verdict verdict = note(her, answers, began, NONE, visit.prepared(), visit.cast(answers));
      hers.quiet().get();
      return verdict;
    }
  }

  private Verdict inBooth(Holder her) throws Exception {
    boolean[] answers = recording.paper.draw(random());
    long began = System.currentTimeMillis();
    VotingClient booth = booth();
    CompletableFuture<Prepared> made = booth.prepare(her.code, answers);
    var verdict = made.thenCompose(ballot -> booth.post(her.code.member(), ballot));
    return note(her, answers, began, NONE, made, verdict);
  }

  /** Makes a ballot now, and returns the step that posts it. */
  Callable<Verdict> prepare(Holder her, boolean spoil) throws Exception {
    boolean[] answers = recording.paper.draw(random());
    long began = System.currentTimeMillis();
    Future<Prepared> made = booth().prepare(her.code, answers);
    return switch (made.get()) {
      case Prepared.Refused(Verdict verdict) ->
          () -> note(her, answers, began, NONE, made, CompletableFuture.completedFuture(verdict));
      case Prepared.Ballot(byte[] ballot, var _) -> {
        if (spoil) {
          ballot[random().nextInt(6, ballot.length)] ^= 1;
        }
        int index = her.code.member();
        byte[] spoiled = spoil ? ballot : NONE;
        yield () ->
            note(
                her,
                answers,
                began,
                spoiled,
                made,
                booth().post(index, ballot, client.anyReplica()));
      }
    };
  }

  /** Asks the board about each, as the terminal and the page's "Check whether I voted" do. */
  void lookUpThoseWhoseVisitsEnded() {
    for (Vote vote : recording.votes) {
      if (vote.outcome() == Outcome.ENDED) {
        visit(
            () -> {
              Optional<Verdict> known = booth().lookUp(vote.index(), client.anyReplica()).get();
              End end = known.map(verdict -> End.of(verdict, NONE, true)).orElse(End.none(NONE));
              return recording.lookUps.add(
                  end.vote(vote.person(), vote.index(), vote.answers(), 0));
            });
      }
    }
  }

  private Verdict note(
      Holder her,
      boolean[] answers,
      long began,
      byte[] spoiled,
      Future<Prepared> made,
      Future<Verdict> pending)
      throws InterruptedException, ExecutionException {
    End end = End.none(spoiled);
    try {
      Verdict verdict = pending.get();
      end = End.of(verdict, spoiled, made.get() instanceof Prepared.Ballot);
      return verdict;
    } finally {
      recording.votes.add(end.vote(her.person, her.code.member(), answers, began));
    }
  }

  /** How one try ended. Only a receipt or a spoiled try has a ballot. */
  private record End(
      Outcome outcome, long position, boolean spoiled, byte[] ballot, byte[] receipt) {
    static End none(byte[] spoiled) {
      return refused(Outcome.NONE, -1, spoiled);
    }

    /** Only a post or a look-up asks the board whether she has a ballot. */
    static End of(Verdict verdict, byte[] spoiled, boolean askedBoard) {
      return switch (verdict) {
        case Verdict.Receipt r ->
            new End(Outcome.RECEIPT, r.position(), spoiled.length > 0, r.ballot(), r.proof());
        case Verdict.AlreadyVoted v -> refused(ALREADY_VOTED, v.position(), spoiled);
        case Verdict.Revoked r -> refused(Outcome.REVOKED, r.position(), spoiled);
        case Verdict.Closed c ->
            refused(askedBoard ? Outcome.CLOSED : Outcome.ENDED, c.position(), spoiled);
        case Verdict.Invalid _ -> refused(Outcome.INVALID, -1, spoiled);
      };
    }

    private static End refused(Outcome outcome, long position, byte[] spoiled) {
      return new End(outcome, position, spoiled.length > 0, spoiled, NONE);
    }

    Vote vote(String person, int index, boolean[] answers, long began) {
      return new Vote(person, index, answers, spoiled, began, outcome, position, ballot, receipt);
    }
  }

  private VotingClient booth() {
    return booths.get(random().nextInt(BOOTHS));
  }

  private static RandomGenerator random() {
    return ThreadLocalRandom.current();
  }

  /** Those who still have no answer are recorded as such. */
  @Override
  public void close() {
    door.close();
    neighbours.forEach(Neighbours::stop);
    visits.shutdownNow();
    visits.close();
    client.close();
  }
}
