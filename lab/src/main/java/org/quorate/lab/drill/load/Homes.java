package org.quorate.lab.drill.load;

import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.quorate.base.Futures;
import org.quorate.client.casting.VotingClient;
import org.quorate.client.member.Standing;
import org.quorate.lab.drill.report.Counters;
import org.quorate.net.ClientScope;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;

/** The devices of a generator's voters at home, and a count of their connections. */
final class Homes {
  private final HttpNetwork network;
  private final VotingClient shared;
  private final Duration roundTrip;
  private final Set<Home> present = ConcurrentHashMap.newKeySet();
  private final LongSummaryStatistics connections = new LongSummaryStatistics();

  Homes(HttpNetwork network, VotingClient shared, Duration roundTrip) {
    this.network = network;
    this.shared = shared;
    this.roundTrip = roundTrip;
  }

  /** Plays one visit on a device of its own, and closes its connections once they are quiet. */
  void visit(Function<Device, CompletableFuture<Void>> visit) {
    Home home = new Home();
    present.add(home);
    Futures.then(visit.apply(home).thenCompose(_ -> home.client().quiet()), (_, _) -> home.leave());
  }

  /** Ends every visit, so that those who were never answered count too. */
  Map<String, Long> finish() {
    present.forEach(Home::leave);
    synchronized (connections) {
      return Map.of(
          Counters.VISITS, connections.getCount(),
          Counters.CONNECTIONS, connections.getSum(),
          Counters.MAX_CONNECTIONS, Math.max(0, connections.getMax()));
    }
  }

  private final class Home implements Device {
    /** What a page keeps across a reload, besides her ballot. */
    private final Standing standing = new Standing();

    private ClientScope own = network.withOwnConnections();
    private VotingClient client = shared.atHome(own, roundTrip, standing);
    private int made;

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
      return shared.atHome(own, roundTrip, new Standing());
    }

    @Override
    public synchronized void reload() {
      hangUp();
      own = network.withOwnConnections();
      client = shared.atHome(own, roundTrip, standing);
    }

    synchronized void leave() {
      if (present.remove(this)) {
        hangUp();
        synchronized (connections) {
          connections.accept(made);
        }
      }
    }

    private void hangUp() {
      made += own.connectionsMade();
      own.close();
    }
  }
}
