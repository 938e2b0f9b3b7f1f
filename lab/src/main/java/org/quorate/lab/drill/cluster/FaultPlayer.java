package org.quorate.lab.drill.cluster;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.quorate.lab.drill.Background;
import org.quorate.lab.drill.LoadClock;
import org.quorate.lab.drill.workload.Fault;
import org.quorate.lab.drill.workload.Target;

/** Applies a workload's faults to this machine's nodes, on time, and records what it did. */
public final class FaultPlayer implements AutoCloseable {
  private final Cluster cluster;
  private final LoadClock clock;
  private final Supplier<Target> leader;
  private final Consumer<String> say;
  private final List<Background<Boolean>> players = new ArrayList<>();
  private final ConcurrentSkipListMap<Integer, Fault> happened = new ConcurrentSkipListMap<>();

  /** Starts playing. Each fault has a thread, so a slow one delays no other. */
  public FaultPlayer(
      List<Fault> faults,
      Cluster cluster,
      LoadClock clock,
      Supplier<Target> leader,
      Consumer<String> say) {
    this.cluster = cluster;
    this.clock = clock;
    this.leader = leader;
    this.say = say;
    for (int i = 0; i < faults.size(); i++) {
      int index = i;
      if (!hit(faults.get(i), faults.get(i).target()).isEmpty()) {
        players.add(new Background<>("fault-" + i, () -> playOrTell(index, faults.get(index))));
      }
    }
  }

  /** A node that was never restarted looks like one that never recovers, so say it at once. */
  private boolean playOrTell(int index, Fault fault) throws IOException, InterruptedException {
    try {
      return play(index, fault);
    } catch (IOException e) {
      say.accept("could not play " + fault.label() + ", so the drill will fail: " + e.getMessage());
      throw e;
    }
  }

  private boolean play(int index, Fault fault) throws IOException, InterruptedException {
    Double ageS = fault.ageS();
    if (ageS != null) {
      clock.sleepUntil(fault.atS() - ageS);
      for (NodeProcess node : hit(fault, fault.target())) {
        node.keepCopy(fault);
      }
    }
    clock.sleepUntil(fault.atS());
    Target target = fault.target().equals(Target.LEADER) ? leader.get() : fault.target();
    double startS = clock.seconds();
    Fault begun = fault.happened(target, startS, null);
    happened.put(index, begun);
    for (NodeProcess node : hit(fault, target)) {
      node.begin(fault);
    }
    say.accept(begun.label());
    Double forS = fault.forS();
    if (forS != null) {
      clock.sleepUntil(startS + forS);
      for (NodeProcess node : hit(fault, target)) {
        node.end(fault);
      }
      double lastedS = Math.round((clock.seconds() - startS) * 1000) / 1000.0;
      happened.put(index, fault.happened(target, startS, lastedS));
      say.accept("end of " + begun.label());
    }
    return true;
  }

  private List<NodeProcess> hit(Fault fault, Target target) {
    Integer only = fault.process();
    return cluster.of(target).stream()
        .filter(node -> only == null || node.spec().servesVotersAs(only))
        .toList();
  }

  /**
   * Waits until every fault has started and, if it has an end, ended. Throws if one could not be
   * applied.
   */
  public void await() throws IOException, InterruptedException {
    for (Background<Boolean> player : players) {
      player.join();
    }
  }

  /** The faults so far, with their real targets and times. */
  public List<Fault> happened() {
    return List.copyOf(happened.values());
  }

  @Override
  public void close() {
    players.forEach(Background::close);
  }
}
