package org.quorate.lab.drill.load;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.quorate.authority.AuthorityNode;
import org.quorate.authority.AuthorityPart;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.lights.LightFeed;
import org.quorate.boardclient.lights.LightReader;
import org.quorate.election.AuthorityAddresses;
import org.quorate.election.ReplicaAddresses;
import org.quorate.lab.drill.distance.Distance;
import org.quorate.lab.drill.lean.OpenDevice;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.lab.fixture.StandInBoard;
import org.quorate.net.ClientScope;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Wire;
import org.quorate.protocol.definition.Manifest;
import org.quorate.voter.casting.SiteLights;
import org.quorate.voter.casting.Visit;
import org.quorate.voter.casting.VotingClient;
import org.quorate.voter.visit.Observer;
import org.quorate.voter.visit.Verdict;

/**
 * The two processes of scripts/measure-door. One runs four of seven authorities' servers, which so
 * share their compiled code. The other has the members, the lights and a stand-in for the board.
 */
final class DoorBench {
  private static final Duration ROUND_TRIP = Duration.ofMillis(60);
  private static final int MEMBERS = 60_000;
  private static final int READING_MS = 3_000;
  private static final int REVIEW_MS = 1_500;
  private static final int WINDOW_MS = 5_000;

  /** A run ends this long after its last arrival, whoever still waits. */
  private static final int LONGEST_DRAIN_MS = 70_000;

  private static final class Member {
    final long castAt;
    volatile long doneAt = Long.MAX_VALUE;
    volatile int connections;
    volatile Runnable leave = () -> {};

    Member(long castAt) {
      this.castAt = castAt;
    }
  }

  private final LocalElection election;
  private final HttpNetwork network = HttpNetwork.client(2);
  private final Wire resting = RestingLoop.wire();
  private final Wire far = Distance.fromHome(ROUND_TRIP);
  private final VotingClient shared;
  private final CachingHost lights;
  private final Random random = new Random(1);
  private int arrived;

  private DoorBench(LocalElection election, Path site) throws IOException {
    this.election = election;
    Manifest manifest = election.folder().manifest();
    StandInBoard _ = new StandInBoard(election, HttpNetwork.client(1));
    shared = new VotingClient(manifest, network, 2).computingBy(new OpenDevice(manifest));
    Files.createDirectories(site);
    var _ =
        LightFeed.start(
            manifest, Directory.of(HttpNetwork.client(1), manifest), LightFeed.folder(site));
    lights = new CachingHost(SiteLights.of(LightReader.at(manifest, site.toString())));
  }

  /** Arguments: {@code set-up}, {@code servers} or {@code members}; a folder; a port; the runs. */
  public static void main(String[] args) throws Exception {
    Path dir = Path.of(args[1]);
    LocalElection election = LocalElection.open(dir.resolve("election"));
    switch (args[0]) {
      case "set-up" -> setUp(dir.resolve("election"), Integer.parseInt(args[2]));
      case "servers" -> serve(election, dir);
      default -> {
        DoorBench bench = new DoorBench(election, dir.resolve("site"));
        for (String run : List.of(args).subList(3, args.length)) {
          bench.play(run);
        }
      }
    }
    System.exit(0);
  }

  private static void setUp(Path dir, int port) throws IOException {
    var authorities =
        IntStream.rangeClosed(1, 7)
            .mapToObj(j -> new AuthorityAddresses(List.of(at(port + j)), at(port + 10 + j)));
    var replicas =
        IntStream.rangeClosed(1, 4)
            .mapToObj(r -> ReplicaAddresses.single(at(port + 20 + r), at(port + 30 + r)));
    LocalElection.builder(authorities.toList(), replicas.toList()).members(MEMBERS).create(dir);
  }

  private static String at(int port) {
    return "127.0.0.1:" + port;
  }

  private static void serve(LocalElection election, Path dir) throws Exception {
    for (int j = 1; j <= 4; j++) {
      var keys = election.authorityKeys(j);
      Wire wire = Distance.fromSite(election.folder().manifest().definition(), j, ROUND_TRIP);
      var config = AuthorityNode.Config.of(election.folder(), keys, dir.resolve("data-" + j));
      AuthorityNode.start(
          config.withPart(new AuthorityPart.Server(0)).withThreads(1),
          HttpNetwork.node(keys.tls(), 1, wire));
    }
    new CountDownLatch(1).await();
  }

  private static long now() {
    return System.nanoTime() / 1_000_000;
  }

  /** A run is a name, a colon, and phases such as {@code 5x100,20x800}: seconds and rates. */
  private void play(String run) throws InterruptedException {
    System.out.println("begins " + run);
    List<Member> all = new ArrayList<>();
    long start = now();
    double at = 0;
    double until = 0;
    for (String phase : run.substring(run.indexOf(':') + 1).split(",", -1)) {
      String[] parts = phase.split("x", -1);
      until += 1e3 * Integer.parseInt(parts[0]);
      for (; at < until; at += 1e3 * random.nextExponential() / Integer.parseInt(parts[1])) {
        Thread.sleep(Math.max(0, start + (long) at - now()));
        all.add(arrive(start + (long) at));
      }
    }
    while (now() < start + until + LONGEST_DRAIN_MS
        && all.stream().anyMatch(member -> member.doneAt == Long.MAX_VALUE)) {
      Thread.sleep(200);
    }
    all.forEach(member -> member.leave.run());
    report(all, start, now());
  }

  private Member arrive(long due) {
    Member member = new Member(due + READING_MS / 2 + random.nextInt(READING_MS));
    ClientScope own =
        network.withOwnConnections(
            (socket, to) -> {
              far.lay(socket, to);
              resting.lay(socket, to);
            });
    Visit visit =
        shared
            .atHome(own, ROUND_TRIP)
            .readingLights(lights.from(own, ROUND_TRIP, true))
            .checkingHeadsWith(shared)
            .arrive(election.credentials().credential(arrived++ % MEMBERS), Observer.NONE);
    boolean[] answers = new boolean[18];
    member.leave =
        () -> {
          member.connections = own.connectionsMade();
          member.leave = () -> {};
          visit.leave();
          own.close();
        };
    own.after(Duration.ofMillis(member.castAt - REVIEW_MS - now()), () -> review(visit, answers));
    own.after(Duration.ofMillis(member.castAt - now()), () -> cast(visit, answers, member));
    return member;
  }

  private static void review(Visit visit, boolean[] answers) {
    var _ = visit.review(answers);
  }

  private static void cast(Visit visit, boolean[] answers, Member member) {
    var verdict = visit.cast(answers);
    Runnable hangUp = member.leave;
    member.leave =
        () -> {
          verdict.cancel(false);
          hangUp.run();
        };
    var _ =
        verdict.thenAccept(
            said -> {
              hangUp.run();
              member.doneAt = said instanceof Verdict.Receipt ? now() : Long.MAX_VALUE;
            });
  }

  private void report(List<Member> all, long start, long end) {
    all.sort(Comparator.comparingLong(member -> member.castAt));
    System.out.printf(
        "%d members, %d with no receipt, %.2f connections each%n%s%n",
        all.size(),
        all.stream().filter(member -> member.doneAt > end).count(),
        all.stream().mapToInt(member -> member.connections).average().orElseThrow(),
        shared.counters());
    System.out.println(
        "   s  receipts/s  waiting   waits of those who cast then, ms: p10, p50, p99");
    for (long from = start; from < end; from += WINDOW_MS) {
      window(all, from, from - start, end);
    }
  }

  private static void window(List<Member> all, long from, long since, long end) {
    long to = from + WINDOW_MS;
    long[] waits =
        all.stream()
            .filter(member -> member.castAt >= from && member.castAt < to)
            .mapToLong(member -> Math.min(member.doneAt, end) - member.castAt)
            .sorted()
            .toArray();
    System.out.printf(
        "%4d %11d %8d   %s%n",
        since / 1_000,
        all.stream().filter(one -> one.doneAt >= from && one.doneAt < to).count()
            * 1_000
            / WINDOW_MS,
        all.stream().filter(one -> one.castAt < to && one.doneAt >= to).count(),
        waits.length == 0
            ? ""
            : IntStream.of(10, 50, 99).mapToObj(p -> waits[waits.length * p / 100]).toList());
  }
}
