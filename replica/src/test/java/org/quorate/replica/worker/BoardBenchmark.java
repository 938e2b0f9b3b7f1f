package org.quorate.replica.worker;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.base.Fatal;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.posting.BallotPoster;
import org.quorate.election.AuthorityAddresses;
import org.quorate.election.ElectionFolder;
import org.quorate.election.ReplicaAddresses;
import org.quorate.election.WorkerAddresses;
import org.quorate.group.Group;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.lab.fixture.PortBlock;
import org.quorate.lab.fixture.StandInAuthorities;
import org.quorate.lab.fixture.memory.LocalCaster;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Pin;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Entry;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.replica.node.ReplicaNode;
import org.quorate.replica.node.ReplicaPart;

/**
 * Measures a board of ten replicas alone, in one process, on real sockets and files: {@code
 * EMPTY_FOLDER WORKERS BALLOTS_PER_S SECONDS PHASE...}. Seven servers post ready-made ballots at
 * random times and check every receipt. The CPU includes theirs. Replicas 1 to 7 are the
 * authorities' own. Each node reads the election for itself, so none gains by another's checks.
 *
 * <p>The phases are {@code healthy}, {@code silent} (three replicas), {@code slow} (three, by 50
 * ms), {@code worker} (the second of each replica is silent), {@code straggler} (one worker, by 200
 * ms) and {@code far} (all, by 30 ms). With the prefix {@code sites-}, server N stands beside
 * replica N, and 60 ms of round trip from the others, as replicas do from each other. A suffix such
 * as {@code @9000} gives the phase a rate of its own. The properties {@code posters} and {@code
 * cores} set the number of servers, and each worker's cores.
 */
public final class BoardBenchmark {
  private static final int REPLICAS = 10;
  private static final int POSTERS = Integer.getInteger("posters", 7);
  private static final int QUESTIONS = 18;
  private static final int CORES = Integer.getInteger("cores", 2);
  private static final Duration SETTLING = Duration.ofSeconds(5);
  private static final int MADE_TOGETHER = 256;
  private static final List<Integer> FAULTY = List.of(2, 3, 7);

  private record Phase(String name, int rate) {
    static Phase of(String text, int usualRate) {
      String[] parts = text.split("@", 2);
      return new Phase(parts[0], parts.length == 1 ? usualRate : Integer.parseInt(parts[1]));
    }
  }

  private final List<PortBlock> ports = new ArrayList<>();
  private final int workers;
  private final LocalElection election;
  private final Traffic traffic;
  private volatile boolean apart;

  /** Each replica's workers' networks. The first worker is the sequencer too. */
  private final List<List<WatchedNetwork>> networks = new ArrayList<>();

  private BoardBenchmark(Path folder, int workers, int members) throws IOException {
    this.workers = workers;
    while (ports.size() < REPLICAS) {
      ports.add(PortBlock.reserve());
    }
    PortBlock unused = PortBlock.reserve();
    var authorities =
        Stream.generate(() -> AuthorityAddresses.single(unused.nextAddress())).limit(7).toList();
    election =
        LocalElection.builder(authorities, ports.stream().map(this::addresses).toList())
            .members(members)
            .questions(QUESTIONS)
            .threshold(4)
            .ownReplicas()
            .create(folder.resolve("set-up"));
    traffic = new Traffic(election.folder().manifest().definition());
  }

  private ReplicaAddresses addresses(PortBlock block) {

    var own =
        Stream.generate(() -> new WorkerAddresses(block.nextAddress(), block.nextAddress()))
            .limit(workers)
            .toList();
    return new ReplicaAddresses(own, own.getFirst().peerAddress());
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    int seconds = Integer.parseInt(args[3]);
    List<Phase> phases =
        Stream.of(args).skip(4).map(one -> Phase.of(one, Integer.parseInt(args[2]))).toList();
    int members = seconds * phases.stream().mapToInt(Phase::rate).sum();
    Group.warmUp();
    Path folder = Path.of(args[0]);
    BoardBenchmark board = new BoardBenchmark(folder, Integer.parseInt(args[1]), members);
    List<byte[]> ballots = board.makeBallots();
    board.start(folder);
    System.gc();
    Thread.sleep(SETTLING);
    List<BallotPoster> posters = new ArrayList<>();
    for (int sealer = 0; sealer < POSTERS; sealer++) {
      int site = 1 + sealer * 7 / POSTERS;
      Network wire = HttpNetwork.node(board.election.authorityKeys(site).tls(), 1);
      posters.add(
          new BallotPoster(board.election.folder().manifest(), board.at(site, wire), sealer));
    }
    AddressBook book = new AddressBook(board.election.folder().definition());
    BoardSteps steps =
        new BoardSteps(
            HttpNetwork.node(board.election.authorityKeys(1).tls(), 1),
            IntStream.rangeClosed(1, REPLICAS)
                .filter(replica -> !FAULTY.contains(replica))
                .mapToObj(replica -> book.publicPort(replica, 0))
                .toList());
    ThreadTimes times = new ThreadTimes();
    int posted = 0;
    for (Phase phase : phases) {
      board.setFaults(phase.name());
      System.out.print(phase.name() + "@" + phase.rate() + ": ");
      int each = seconds * phase.rate();
      play(posters, ballots.subList(posted, posted + each), phase.rate());
      posted += each;
      System.out.println(board.traffic.take(each));
      System.out.println(steps.take());
      System.out.println(times.take(each));
    }
    Runtime.getRuntime().exit(0);
  }

  private List<byte[]> makeBallots() throws IOException {
    List<AuthoritySecrets> secrets = new ArrayList<>();
    for (int j = 1; j <= 7; j++) {
      secrets.add(election.authorityKeys(j).secrets());
    }
    Manifest manifest = election.folder().manifest();
    int members = manifest.definition().members();
    var seed = election.credentials();
    return IntStream.range(0, Math.ceilDiv(members, MADE_TOGETHER))
        .parallel()
        .mapToObj(
            i -> IntStream.range(i * MADE_TOGETHER, Math.min(members, (i + 1) * MADE_TOGETHER)))
        .map(
            some ->
                MemberKey.derive(manifest.definition(), some.mapToObj(seed::credential).toList()))
        .flatMap(
            keys ->
                new LocalCaster(manifest, election.folder(), secrets)
                    .cast(keys, Collections.nCopies(keys.size(), new boolean[QUESTIONS])).stream())
        .toList();
  }

  private void start(Path folder) throws IOException {
    for (int replica = 1; replica <= REPLICAS; replica++) {
      var keys = election.replicaKeys(replica);
      networks.add(new ArrayList<>());
      for (int worker = 1; worker <= workers; worker++) {
        var network =
            new WatchedNetwork(
                at(replica, HttpNetwork.node(keys.tls(), CORES)), _ -> false, new AtomicLong());
        networks.getLast().add(network);
        Path data = folder.resolve(replica + "-" + worker);
        var config =
            new ReplicaNode.Config(
                ElectionFolder.open(election.folder().dir()),
                keys,
                data,
                ReplicaPart.worker(worker),
                Clock.systemUTC(),
                null,
                CORES,
                Fatal::stop);
        ReplicaNode.start(config, new StandInAuthorities(network, election.folder().definition()))
            .beginLog();
      }
    }
  }

  private Network at(int site, Network wire) {
    Pin beside = Pin.of(election.folder().definition().replica(site).pin());
    return traffic.through(new FarNetwork(wire, beside, () -> apart));
  }

  private void setFaults(String name) {
    String phase = name.replaceFirst("^sites-", "");
    apart = !phase.equals(name);
    for (int replica = 1; replica <= REPLICAS; replica++) {
      for (int part = 1; part <= workers; part++) {
        networks.get(replica - 1).get(part - 1).lateMs =
            switch (phase) {
              case "healthy" -> 0;
              case "silent" -> FAULTY.contains(replica) ? WatchedNetwork.SILENT : 0;
              case "slow" -> FAULTY.contains(replica) ? 50 : 0;
              case "worker" -> part == 2 ? WatchedNetwork.SILENT : 0;
              case "straggler" -> replica == 2 && part == 2 ? 200 : 0;
              case "far" -> 30;
              default -> throw new IllegalArgumentException("no such phase: " + phase);
            };
      }
    }
  }

  private static void play(List<BallotPoster> posters, List<byte[]> ballots, int rate) {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    Random random = new Random(1);
    List<CompletableFuture<Long>> receipts = new ArrayList<>();
    long cpu = system.getProcessCpuTime();
    long due = System.nanoTime();
    for (byte[] ballot : ballots) {
      due += (long) (random.nextExponential() * 1e9 / rate);
      LockSupport.parkNanos(due - System.nanoTime());
      long arrived = due;
      receipts.add(
          posters
              .get(random.nextInt(POSTERS))
              .post(Entry.member(ballot), ballot)
              .thenApply(_ -> System.nanoTime() - arrived));
    }
    long[] waits = receipts.stream().mapToLong(CompletableFuture::join).toArray();
    System.out.printf(
        "%d us; all %s; from 2 s %s%n",
        (system.getProcessCpuTime() - cpu) / 1000 / waits.length,
        percentiles(waits.clone()),
        percentiles(Arrays.copyOfRange(waits, 2 * rate, waits.length)));
  }

  /** p50, p90, p99 and the longest, in milliseconds. */
  private static String percentiles(long[] waits) {
    Arrays.sort(waits);
    int n = waits.length;
    return "%.0f/%.0f/%.0f/%.0f"
        .formatted(
            waits[n / 2] / 1e6,
            waits[n * 9 / 10] / 1e6,
            waits[n * 99 / 100] / 1e6,
            waits[n - 1] / 1e6);
  }
}
