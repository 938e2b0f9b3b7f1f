package org.quorate.lab.drill.load;

import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.quorate.base.Futures;
import org.quorate.lab.drill.LoadClock;
import org.quorate.lab.drill.distance.Distance;
import org.quorate.lab.drill.report.Counters;
import org.quorate.lab.drill.workload.Schedule;
import org.quorate.lab.drill.workload.Workload;
import org.quorate.net.ClientScope;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Wire;
import org.quorate.voter.casting.VotingClient;

/** The devices of a generator's voters at home, and a count of their connections. */
final class Homes {
  /** From this many voters a second, a loop that rests finds several things to do at each turn. */
  private static final double RESTING_PER_S = 100;

  private final HttpNetwork network;
  private final Wire resting;
  private final VotingClient shared;
  private final Workload workload;
  private final LoadClock clock;
  private final StepTimes steps;
  private final CachingHost lights;
  private final long earlierHandshakes;

  /** Of the real network, to which the workload's distance is added. */
  private final Duration realRoundTrip;

  private final Set<Home> present = ConcurrentHashMap.newKeySet();
  private final LongSummaryStatistics connections = new LongSummaryStatistics();

  Homes(
      HttpNetwork network,
      VotingClient shared,
      Workload workload,
      LoadClock clock,
      StepTimes steps,
      CachingHost lights,
      Duration realRoundTrip,
      double peakPerS) {
    resting = peakPerS < RESTING_PER_S ? Wire.DIRECT : RestingLoop.wire();
    this.network = network;
    this.shared = shared;
    this.workload = workload;
    this.clock = clock;
    this.steps = steps;
    this.lights = lights;
    earlierHandshakes = network.crowdHandshakes();
    this.realRoundTrip = realRoundTrip;
  }

  /** Plays one visit on a device of its own, and closes its connections once they are quiet. */
  void visit(int member, Function<Device, CompletableFuture<Void>> visit) {
    Home home = new Home(member);
    present.add(home);
    Futures.then(visit.apply(home).thenCompose(_ -> home.client().quiet()), (_, _) -> home.leave());
  }

  /** Ends every visit, so that those who were never answered count too. */
  Map<String, Long> finish() {
    present.forEach(Home::leave);
    synchronized (connections) {
      return Map.of(
          Counters.VISITS,
          connections.getCount(),
          Counters.CONNECTIONS,
          connections.getSum(),
          Counters.HANDSHAKES,
          network.crowdHandshakes() - earlierHandshakes,
          Counters.MAX_CONNECTIONS,
          Math.max(0, connections.getMax()));
    }
  }

  private final class Home implements Device {
    private final boolean checksAll;
    private final Wire wire;
    private final Duration roundTrip;
    private final RequestLog log = new RequestLog(clock::millis);
    private ClientScope own;
    private VotingClient client;
    private int made;

    Home(int member) {
      Duration added = Schedule.roundTrip(workload, member);
      Wire far = Distance.fromHome(added);
      wire =
          (socket, to) -> {
            far.lay(socket, to);
            resting.lay(socket, to);
          };
      checksAll = Schedule.checksAll(workload, member);
      roundTrip = realRoundTrip.plus(added);
      own = network.withOwnConnections(wire);
      OptionalInt sealer = Schedule.firstSealer(workload, member);
      client = asPage(shared.atHome(timed(), roundTrip));
      sealer.ifPresent(client::preferSealer);
    }

    @Override
    public synchronized VotingClient client() {
      return client;
    }

    @Override
    public synchronized Network network() {
      return own;
    }

    @Override
    public synchronized VotingClient another() {
      return shared.atHome(own, roundTrip).readingLights(lights.from(own, roundTrip));
    }

    @Override
    public synchronized void reload() {
      hangUp();
      own = network.withOwnConnections(wire);
      client = asPage(client.reloaded(timed()));
    }

    synchronized void leave() {
      if (present.remove(this)) {
        hangUp();
        synchronized (connections) {
          connections.accept(made);
        }
      }
    }

    @Override
    public RequestLog requests() {
      return log;
    }

    private Network timed() {
      return log.over(steps.timingAtHome(own));
    }

    private VotingClient asPage(VotingClient hers) {
      VotingClient page = hers.readingLights(lights.from(own, roundTrip));
      return checksAll ? page : page.checkingHeadsWith(shared);
    }

    private void hangUp() {
      made += own.connectionsMade();
      own.close();
    }
  }
}
