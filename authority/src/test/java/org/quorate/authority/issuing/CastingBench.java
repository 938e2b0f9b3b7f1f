package org.quorate.authority.issuing;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.quorate.authority.Attempt;
import org.quorate.authority.Fixture;
import org.quorate.authority.MemoryNetwork;
import org.quorate.authority.TestClock;
import org.quorate.authority.identity.Authority;
import org.quorate.group.Entropy;
import org.quorate.lab.fixture.memory.LocalAuthority;
import org.quorate.net.Metrics;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Routes;
import org.quorate.protocol.Delivery;
import org.quorate.protocol.MaskNote;

/**
 * Loads one single-threaded server, without sockets, with its share of an election: seven masks for
 * each session that it seals. Arguments: an empty scratch folder, then phases as RATExSECONDS of
 * Poisson arrivals. Each phase drains before the next, and prints one line.
 */
final class CastingBench {
  private static final int MEMBERS = 50_000;

  private final Fixture fixture;
  private final Routes routes = new Routes();
  private final List<LocalAuthority> others;
  private final Queue<Long> sessionNanos = new ConcurrentLinkedQueue<>();
  private final Random arrivals = new Random(1);
  private int nextMember;

  private CastingBench(Fixture fixture) {
    this.fixture = fixture;
    this.others =
        IntStream.rangeClosed(1, 7)
            .mapToObj(
                j ->
                    new LocalAuthority(
                        fixture.manifest,
                        j,
                        fixture.election.folder(),
                        fixture.authority(j).secrets(),
                        Entropy.secure()))
            .toList();
  }

  public static void main(String[] args) throws IOException {
    CastingBench bench = new CastingBench(new Fixture(Path.of(args[0]), MEMBERS));
    VotingHours hours = new VotingHours(bench.fixture.definition, new TestClock(Fixture.OPENS));
    long start = System.nanoTime();
    Authority self = bench.fixture.authority(1);
    LongSupplier uptime = () -> System.nanoTime() - start;
    try (MemoryNetwork nobody = new MemoryNetwork();
        CastingServer server =
            new CastingServer(
                self,
                hours,
                new AuthorityLinks(self, nobody, uptime),
                1,
                MEMBERS,
                uptime,
                new Metrics())) {
      server.addTo(
          bench.routes, new BoardRelay((_, _) -> WorkQueue.FULL.now(), _ -> WorkQueue.FULL.now()));
      for (String phase : List.of(args).subList(1, args.length)) {
        int x = phase.indexOf('x');
        bench.run(Integer.parseInt(phase, 0, x, 10), Integer.parseInt(phase.substring(x + 1)));
      }
    }
  }

  private void run(int rate, int seconds) {
    sessionNanos.clear();
    long cpu = serverCpuNanos();
    long start = System.nanoTime();
    int inTime;
    try (var voters = Executors.newVirtualThreadPerTaskExecutor()) {
      for (double at = 0; at < seconds; at += arrivals.nextExponential() / rate) {
        LockSupport.parkNanos(start + (long) (at * 1e9) - System.nanoTime());
        int member = nextMember++ % MEMBERS;
        voters.execute(() -> vote(member));
      }
      inTime = sessionNanos.size();
    }
    long[] sorted = sessionNanos.stream().mapToLong(Long::longValue).sorted().toArray();
    System.out.printf(
        "offered %d/s: sealed %d/s, all by %.1f s; once admitted p50 %.1f ms, p99 %.1f ms;"
            + " server CPU %d us a session%n",
        rate,
        inTime / seconds,
        (System.nanoTime() - start) / 1e9,
        sorted[sorted.length / 2] / 1e6,
        sorted[sorted.length * 99 / 100] / 1e6,
        (serverCpuNanos() - cpu) / 1000 / sorted.length);
  }

  private void vote(int member) {
    Attempt voter = new Attempt(fixture, member, 1, this::post);
    byte[] open = voter.openRequest();
    for (int refusals = 0; ; refusals++) {
      long start = System.nanoTime();
      Response reply = send("/open", open).join();
      if (reply.status() != 503) {
        voter.finishFrom(reply.body());
        sessionNanos.add(System.nanoTime() - start);
        return;
      }
      Duration most = reply.retryAfter().multipliedBy(2 + Math.min(refusals, 6));
      LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(most.toNanos()));
    }
  }

  private Response post(int authority, String path, byte[] body) {
    if (authority != 1) {
      byte[] mask = others.get(authority - 1).masks(List.of(body)).getFirst();
      var note = Map.of(authority, new MaskNote(MaskNote.NO_PASS, List.of(), mask).encode());
      return Response.ok(new Delivery(new byte[0], new TreeMap<>(note), new byte[0]).encode());
    }
    // The other six stand for the voters who chose other sealers, so they come at other moments.
    for (int i = 0; i < 6 && path.equals("/mask"); i++) {
      long pause = ThreadLocalRandom.current().nextLong(Duration.ofMillis(100).toNanos());
      Thread.startVirtualThread(
          () -> {
            LockSupport.parkNanos(pause);
            send(path, body).join();
          });
    }
    Response reply = send(path, body).join();
    for (; reply.status() == 503; reply = send(path, body).join()) {
      LockSupport.parkNanos(reply.retryAfter().toNanos());
    }
    return reply;
  }

  private CompletableFuture<Response> send(String path, byte[] body) {
    return routes.handle(Request.post(path, body));
  }

  private static long serverCpuNanos() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("cast"))
        .mapToLong(t -> ManagementFactory.getThreadMXBean().getThreadCpuTime(t.threadId()))
        .sum();
  }
}
