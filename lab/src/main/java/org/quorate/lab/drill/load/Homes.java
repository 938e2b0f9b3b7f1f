package org.quorate.lab.drill.load;

import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntSupplier;
import org.quorate.base.Futures;
import org.quorate.lab.drill.LoadClock;
import org.quorate.lab.drill.distance.Distance;
import org.quorate.lab.drill.lean.LeanNetwork;
import org.quorate.lab.drill.lean.LeanScope;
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

  /** What the voters with the real client share, of whom so many come a second at the peak. */
  record Real(HttpNetwork network, VotingClient client, double peakPerS) {}

  /** What the others share. */
  record Lean(LeanNetwork network, VotingClient client) {}

  /** One page's connections, and how many it has begun. */
  private record Sockets(Network network, IntSupplier made) {}

  private final Real real;
  private final Lean lean;
  private final Wire resting;
  private final Workload workload;
  private final LoadClock clock;
  private final StepTimes steps;
  private final CachingHost lights;
  private final Places places;
  private final long earlierHandshakes;

  /** Of the real network, to which the workload's distance is added. */
  private final Duration realRoundTrip;

  private final Set<Home> present = ConcurrentHashMap.newKeySet();
  private final LongSummaryStatistics connections = new LongSummaryStatistics();

  Homes(
      Real real,
      Lean lean,
      Workload workload,
      LoadClock clock,
      StepTimes steps,
      CachingHost lights,
      Duration realRoundTrip,
      Places places) {
    this.places = places;
    resting = real.peakPerS < RESTING_PER_S ? Wire.DIRECT : RestingLoop.wire();
    this.real = real;
    this.lean = lean;
    this.workload = workload;
    this.clock = clock;
    this.steps = steps;
    this.lights = lights;
    earlierHandshakes = handshakes();
    this.realRoundTrip = realRoundTrip;
  }

  /** A device of her own, which has no connection yet. */
  Device of(int member) {
    Home home = new Home(member);
    present.add(home);
    return home;
  }

  /** Ends every visit, so that those who were never answered count too. */
  Map<String, Long> finish() {
    present.forEach(Home::end);
    synchronized (connections) {
      return Map.of(
          Counters.VISITS,
          connections.getCount(),
          Counters.CONNECTIONS,
          connections.getSum(),
          Counters.HANDSHAKES,
          handshakes() - earlierHandshakes,
          Counters.MAX_CONNECTIONS,
          Math.max(0, connections.getMax()));
    }
  }

  private long handshakes() {
    return real.network.crowdHandshakes() + lean.network.handshakes();
  }

  private Sockets connect(boolean isReal, Duration distance) {
    if (!isReal) {
      LeanScope scope = lean.network.withOwnConnections(distance);
      return new Sockets(scope, scope::connectionsMade);
    }
    Wire far = Distance.fromHome(distance);
    ClientScope scope =
        real.network.withOwnConnections(
            (socket, to) -> {
              far.lay(socket, to);
              resting.lay(socket, to);
            });
    return new Sockets(scope, scope::connectionsMade);
  }

  private final class Home implements Device {
    private final boolean isReal;
    private final VotingClient shared;
    private final Duration added;
    private final Duration roundTrip;
    private final RequestLog log = new RequestLog(clock::millis);
    private Sockets own;
    private VotingClient client;
    private int made;

    Home(int member) {
      added = Schedule.roundTrip(workload, member);
      isReal = Schedule.isReal(workload, member);
      shared = isReal ? real.client : lean.client;
      roundTrip = realRoundTrip.plus(added);
      own = connect(isReal, added);
      client = asPage(shared.atHome(timed(), roundTrip, places.draw(ThreadLocalRandom.current())));
      Schedule.firstSealer(workload, member).ifPresent(client::preferSealer);
    }

    @Override
    public synchronized VotingClient client() {
      return client;
    }

    @Override
    public synchronized Network network() {
      return own.network;
    }

    @Override
    public synchronized VotingClient another() {
      return asPage(
          shared.atHome(own.network, roundTrip, places.draw(ThreadLocalRandom.current())));
    }

    @Override
    public synchronized void reload() {
      hangUp();
      own = connect(isReal, added);
      client = asPage(client.reloaded(timed()));
    }

    /** Her connections close once they are quiet. */
    @Override
    public void leave() {
      Futures.then(client().quiet(), (_, _) -> end());
    }

    synchronized void end() {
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
      return log.over(steps.timingAtHome(own.network));
    }

    private VotingClient asPage(VotingClient hers) {
      return hers.readingLights(lights.from(own.network, roundTrip, isReal));
    }

    private void hangUp() {
      made += own.made.getAsInt();
      own.network.close();
    }
  }
}
