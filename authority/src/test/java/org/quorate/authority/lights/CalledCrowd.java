package org.quorate.authority.lights;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.lights.Light;
import org.quorate.protocol.lights.LightFile;
import org.quorate.protocol.lights.LightView;

/**
 * The loop of calling in virtual time: each server's {@link Calling}, a site that is late, and each
 * member's own {@link LightView}. A server is only a line that is served at some rate.
 */
final class CalledCrowd {
  private static final int TICK = 50;
  private static final int AUTHORITIES = 7;
  private static final int THRESHOLD = 4;

  /** A server closes a hello that has waited this long. */
  private static final int LONGEST_LINE = 30_000;

  /** She gives up a server that is down after this long. */
  private static final int PATIENCE = 2_000;

  /** So many seconds of arrivals, at a multiple of the servers' capacity. */
  record Phase(int seconds, double load) {}

  /**
   * What came of a run.
   *
   * @param lowestUse of the running servers' capacity, in any 5 s with a backlog of 10 s or more
   * @param meanUse in all such 5 s
   * @param laterLine the longest line of an honest server after the first wave, in ms
   * @param meanLine what a member waited in the line that served her, in ms
   * @param dials connections for each member
   * @param inOrder the share served within twice strict order and 5 s
   * @param longestAtHome in ms
   */
  record Outcome(
      double lowestUse,
      double meanUse,
      int firstLine,
      int laterLine,
      int meanLine,
      double dials,
      double inOrder,
      int longestAtHome) {}

  final class Server {
    final int authority;
    final int number;
    double perSecond;
    int sealed;
    UnaryOperator<Light> lie = light -> light;

    private final Deque<Member> line = new ArrayDeque<>();
    private Calling calling;
    private @Nullable Light light;
    private boolean reached = true;
    private int downSince;
    private double credit;
    private double busy;
    private double drift = 1;

    Server(int authority, int number, double perSecond) {
      this.authority = authority;
      this.number = number;
      this.perSecond = perSecond;
      calling = new Calling(authority, AUTHORITIES, THRESHOLD);
    }

    /** It keeps running, and hears nobody. */
    void cutOff() {
      reached = false;
      downSince = now;
      line.forEach(member -> member.leave(now + PATIENCE));
      line.clear();
    }

    void reconnect() {
      reached = true;
    }

    void restart() {
      calling = new Calling(authority, AUTHORITIES, THRESHOLD);
      light = null;
      reached = true;
    }

    private int lineMs() {
      return (int) Math.min(LONGEST_LINE, 1000 * line.size() / (perSecond * drift));
    }

    private void tick() {
      drift = now % 2_000 == 0 ? random.nextDouble(0.85, 1.15) : drift;
      double work = perSecond * drift * TICK / 1000;
      int served = 0;
      for (credit += work; credit >= 1 && !line.isEmpty(); credit--, served++) {
        line.removeFirst().served();
        sealed++;
      }
      credit = Math.min(credit, 1 + work);
      busy += (served / work - busy) * TICK / 1000;
      offered += reached ? work : 0;
      while (!line.isEmpty() && now - line.getFirst().joined > LONGEST_LINE) {
        line.removeFirst().leave(now + PATIENCE);
      }
      boolean quiet = busy < 0.5 && line.isEmpty();
      calling.advance(lineMs(), quiet, now);
      if (now % 500 == TICK * (servers.indexOf(this) % 10)) {
        servers.stream()
            .filter(peer -> peer.authority != authority && peer.number == number)
            .forEach(this::hear);
        if (calling.hasBegun()) {
          light =
              lie.apply(
                  new Light(
                      authority,
                      number,
                      now,
                      lineMs(),
                      calling.behind(),
                      0,
                      silent(),
                      0,
                      false,
                      quiet));
        }
      }
    }

    private void hear(Server peer) {
      if (reached && peer.reached && peer.light == null) {
        calling.hearStarting(peer.authority, now);
      } else if (reached && peer.reached && peer.light != null) {
        calling.hear(peer.authority, peer.light, peer.light.quiet(), now);
      }
    }
  }

  private final class Member {
    final int since = now;
    final List<Integer> order =
        new ArrayList<>(IntStream.rangeClosed(1, AUTHORITIES).boxed().toList());
    final LightView view = new LightView(THRESHOLD, random.nextDouble(), _ -> numbers);

    /** When she would be served in strict order. */
    final int place = arrived++;

    int joined;

    Member() {
      Collections.shuffle(order, random);
    }

    void read() {
      Map.Entry<Integer, LightFile> file =
          files.floorEntry(now - random.nextInt(leastLag, mostLag + 1));
      if (file != null) {
        view.take(file.getValue(), now);
      }
      OptionalInt called = view.called(order, since, now);
      if (called.isEmpty()) {
        readAt(now + 1_000);
        return;
      }
      Server server = server(called.getAsInt(), view.server(called.getAsInt(), now));
      order.remove(Integer.valueOf(server.authority));
      order.add(server.authority);
      longestAtHome = joined == 0 ? Math.max(longestAtHome, now - since) : longestAtHome;
      joined = now;
      dials++;
      if (server.reached) {
        server.line.add(this);
      } else {
        leave(now + PATIENCE);
      }
    }

    void leave(int until) {
      readAt(until);
    }

    void readAt(int time) {
      readers.computeIfAbsent(time, _ -> new ArrayList<>()).add(this);
    }

    void served() {
      inLines += now - joined;
      servedAt.add(now);
      done.add(new Served(place, since, now));
    }
  }

  private record Served(int place, int since, int at) {}

  private final Random random;
  private final int leastLag;
  private final int mostLag;
  private final List<Integer> numbers;
  private final List<Server> servers = new ArrayList<>();
  private final NavigableMap<Integer, LightFile> files = new TreeMap<>();
  private final Map<Integer, List<Member>> readers = new TreeMap<>();
  private final Map<Integer, List<Runnable>> events = new TreeMap<>();
  private final List<Integer> servedAt = new ArrayList<>();
  private final List<Served> done = new ArrayList<>();
  private int now;
  private int arrived;
  private int dials;
  private int longestAtHome;
  private long inLines;
  private double offered;

  /**
   * Each read of the site is late by a time within these ms.
   *
   * @param spread the fastest server's rate over the slowest's
   */
  CalledCrowd(long seed, int serversEach, double spread, int leastLag, int mostLag) {
    random = new Random(seed);
    this.leastLag = leastLag;
    this.mostLag = mostLag;
    numbers = IntStream.rangeClosed(1, serversEach).boxed().toList();
    for (int j = 1; j <= AUTHORITIES; j++) {
      for (int number : numbers) {
        double rank = (double) ((j + 3 * number) % AUTHORITIES) / (AUTHORITIES - 1);
        servers.add(new Server(j, number, 20 * Math.pow(spread, rank) / serversEach));
      }
    }
  }

  Server server(int authority, int number) {
    return servers.get((authority - 1) * numbers.size() + number - 1);
  }

  /** Does that to each of the authority's servers. */
  CalledCrowd at(int second, int authority, Consumer<Server> event) {
    events
        .computeIfAbsent(second * 1_000, _ -> new ArrayList<>())
        .add(() -> numbers.forEach(n -> event.accept(server(authority, n))));
    return this;
  }

  /** Runs until everyone is served. The first wave is over 45 s after a line has formed. */
  Outcome run(Phase... phases) {
    double capacity = servers.stream().mapToDouble(server -> server.perSecond).sum();
    NavigableMap<Integer, Double> loads = new TreeMap<>();
    int ends = 0;
    for (Phase phase : phases) {
      loads.put(ends, phase.load);
      ends += 1_000 * phase.seconds;
    }
    loads.put(ends, 0.0);
    DoubleSummaryStatistics use = new DoubleSummaryStatistics();
    int[] lines = new int[2];
    int waveEnds = Integer.MAX_VALUE;
    int doneBefore = 0;
    boolean hadBacklog = false;
    double due = 0;
    for (; now < ends || done.size() < arrived; now += TICK) {
      if (now > ends + 1_000_000) {
        throw new AssertionError(arrived - done.size() + " members are never served");
      }
      events.getOrDefault(now, List.of()).forEach(Runnable::run);
      servers.forEach(Server::tick);
      gather();
      for (due += loads.floorEntry(now).getValue() * capacity * TICK / 1000; due >= 1; due--) {
        new Member().read();
      }
      List<Member> reading = readers.remove(now);
      (reading == null ? List.<Member>of() : reading).forEach(Member::read);
      int line = servers.stream().mapToInt(Server::lineMs).max().orElseThrow();
      waveEnds = line > 5_000 ? Math.min(waveEnds, now + 45_000) : waveEnds;
      lines[now < waveEnds ? 0 : 1] = Math.max(lines[now < waveEnds ? 0 : 1], line);
      if (now % 5_000 == 0) {
        boolean hasBacklog = arrived - done.size() > 10 * capacity;
        if (hasBacklog && hadBacklog && offered > 0) {
          use.accept((done.size() - doneBefore) / offered);
        }
        hadBacklog = hasBacklog;
        doneBefore = done.size();
        offered = 0;
      }
    }
    long inOrder =
        done.stream()
            .filter(
                one ->
                    one.at - one.since
                        <= 2 * Math.max(0, servedAt.get(one.place) - one.since) + 5_000)
            .count();
    return new Outcome(
        use.getMin(),
        use.getAverage(),
        lines[0],
        lines[1],
        (int) (inLines / arrived),
        (double) dials / arrived,
        (double) inOrder / arrived,
        longestAtHome);
  }

  private void gather() {
    List<Light> lights = new ArrayList<>();
    for (Server server : servers) {
      if (server.reached && server.light != null) {
        lights.add(server.light);
      }
    }
    files.put(now, LightFile.of(lights, ""));
  }

  private List<Integer> silent() {
    return IntStream.rangeClosed(1, AUTHORITIES)
        .filter(j -> !server(j, 1).reached && now - server(j, 1).downSince > 500)
        .boxed()
        .toList();
  }
}
