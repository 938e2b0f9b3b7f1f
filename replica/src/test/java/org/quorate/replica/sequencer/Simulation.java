package org.quorate.replica.sequencer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.IntBinaryOperator;
import java.util.function.Supplier;
import org.quorate.consensus.Membership;
import org.quorate.consensus.Message;
import org.quorate.consensus.Timing;

/** A whole board in one thread, with simulated time and network. One seed gives one run. */
final class Simulation {
  /** Chooses messages to lose. */
  interface Filter {
    boolean drops(int from, int to, Message message);
  }

  private record Event(long time, long order, Runnable action) {}

  /** With -Dquorate.simulator.verbose=true, every message and fault is printed. */
  private static final boolean VERBOSE = Boolean.getBoolean("quorate.simulator.verbose");

  final Random random;
  final Membership members;
  final Timing timing;
  final SimChecker checker;
  final List<SimNode> nodes = new ArrayList<>();
  long now;

  Stretch.Length stretches = Stretch.Length.USUAL;
  int delayMs = 1;
  int jitterMs = 1;

  /** What the link between two replicas adds to the delay. */
  IntBinaryOperator distanceMs = (_, _) -> 0;

  double loss;

  /** The share of messages that also arrive a second time, up to three seconds late. */
  double stragglers;

  /** Whether a partition lets messages pass from a higher side to a lower. */
  boolean oneWay;

  Filter filter;

  /** While this is off, liars' sequencers send what honest ones would. */
  boolean liarsLie = true;

  /** Whether stretches themselves are lost, as if they were still on their way. */
  boolean withholdsStretches;

  /** A running hash of every delivery, by which two runs can be compared. */
  long trace;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::time).thenComparingLong(Event::order));
  private final List<Certificate> unsettled = new ArrayList<>();
  private long order;

  /** Makes the nodes, all down. Node i is replica i + 1, and twins come last. */
  Simulation(Random random, int size, Timing timing, Map<Integer, SimLiar> liars) {
    this.random = random;
    this.timing = timing;
    members = new Membership(size);
    checker = new SimChecker(members, liars.size());
    for (int replica = 1; replica <= size; replica++) {
      nodes.add(new SimNode(this, replica, liars.get(replica)));
    }
    for (int replica = 1; replica <= size; replica++) {
      if (liars.get(replica) == SimLiar.TWIN) {
        nodes.add(new SimNode(this, replica, SimLiar.TWIN));
      }
    }
  }

  SimNode replica(int replica) {
    return nodes.get(replica - 1);
  }

  void note(SimNode node, Supplier<String> event) {
    if (VERBOSE) {
      System.out.println(
          now + " " + node.replica + (node.isHonest() ? "" : " " + node.lie) + " " + event.get());
    }
  }

  void at(long time, Runnable action) {
    events.add(new Event(time, order++, action));
  }

  void after(long waitMs, Runnable action) {
    at(now + waitMs, action);
  }

  void runFor(long durationMs) {
    runUntil(() -> false, durationMs);
  }

  /** Returns the time that it took for the condition to hold, or -1 if the limit came first. */
  long runUntil(BooleanSupplier condition, long limitMs) {
    long start = now;
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.peek().time() > start + limitMs) {
        now = start + limitMs;
        return -1;
      }
      now = events.peek().time();
      for (int count = 0; !events.isEmpty() && events.peek().time() == now; count++) {
        SimChecker.check(count < 100_000, "time stands still");
        events.poll().action().run();
      }
    }
    return now - start;
  }

  /** Acts as voters: posts to a node's workers, and again every second until the log settles it. */
  void post(SimNode first, List<Item> items) {
    unsettled.add(new Certificate(new BatchHeader(first.replica, 0, items), List.of()));
    repost(first, items);
  }

  private void repost(SimNode node, List<Item> items) {
    if (!items.stream().allMatch(checker::isSettled)) {
      node.workers.send(items);
      after(1000, () -> repost(anyUsable(), items));
    }
  }

  /** Carries something between workers, as the network now is. */
  void carry(SimNode from, SimNode to, Runnable arrival) {
    boolean open = to.side == from.side || (oneWay && to.side < from.side);
    if (open && random.nextDouble() >= loss) {
      after(drawDelay(from, to), arrival);
    }
  }

  private long drawDelay(SimNode from, SimNode to) {
    long distance = distanceMs.applyAsInt(from.replica, to.replica);
    return distance + delayMs + from.lateMs + random.nextInt(jitterMs + 1);
  }

  /** Skips the workers: submits a certificate, and again every second until the log settles it. */
  void submit(SimNode first, List<Item> items) {
    BatchHeader header = new BatchHeader(first.replica, 0, items);
    Certificate certificate = FakeKeys.certify(header, members.quorum());
    checker.certified(certificate);
    unsettled.add(certificate);
    resubmit(first, certificate);
  }

  private void resubmit(SimNode node, Certificate certificate) {
    if (!isSettled(certificate)) {
      node.submit(certificate);
      after(1000, () -> resubmit(usable(node) ? node : anyUsable(), certificate));
    }
  }

  private boolean isSettled(Certificate certificate) {
    return certificate.header().items().stream().allMatch(checker::isSettled);
  }

  private static boolean usable(SimNode node) {
    return node.isHonest() && !node.dead;
  }

  /** Returns an honest node that is not down for good. */
  SimNode anyUsable() {
    List<SimNode> usable = nodes.stream().filter(Simulation::usable).toList();
    return usable.get(random.nextInt(usable.size()));
  }

  /** Tells whether every item is settled and every usable node serves the head of the whole log. */
  boolean isDone() {
    for (SimNode node : nodes) {
      if (usable(node) && !(node.isUp() && node.view().headSize() == checker.size())) {
        return false;
      }
    }
    unsettled.removeIf(this::isSettled);
    return unsettled.isEmpty();
  }

  void transmit(SimNode from, int to, Envelope sent) {
    for (Message message : sent.consensus()) {
      checker.saw(message);
      note(from, () -> "to " + to + " " + message);
    }
    Envelope envelope = filtered(from.replica, to, sent);
    for (SimNode node : nodes) {
      boolean open = node.side == from.side || (oneWay && node.side < from.side);
      if (node.replica == to && open && random.nextDouble() >= loss) {
        Runnable delivery =
            () -> {
              trace = trace * 31 + now * to + envelope.consensus().size();
              node.deliver(from.replica, envelope);
            };
        after(drawDelay(from, node), delivery);
        if (random.nextDouble() < stragglers) {
          after(1L + random.nextInt(3000), delivery);
        }
      }
    }
  }

  /** A question that cannot be answered is left out, so that short logs draw no randomness. */
  void transmit(SimNode from, int to, StretchMessage message) {
    if (checker.size() <= stretches.entries() && checker.highestRound < stretches.blocks()) {
      return;
    }
    if (withholdsStretches && message.kind() == StretchMessage.Kind.STRETCHES) {
      return;
    }
    note(
        from,
        () ->
            "to %d %s from %d, %d parts"
                .formatted(to, message.kind(), message.first(), message.parts().size()));
    for (SimNode node : nodes) {
      if (node.replica == to && node.side == from.side && random.nextDouble() >= loss) {
        after(
            (long) delayMs + random.nextInt(jitterMs + 1),
            () -> node.deliver(from.replica, message));
      }
    }
  }

  private Envelope filtered(int from, int to, Envelope envelope) {
    if (filter == null) {
      return envelope;
    }
    List<Message> kept =
        envelope.consensus().stream().filter(message -> !filter.drops(from, to, message)).toList();
    return new Envelope(envelope.certificates(), kept, envelope.heads(), envelope.acks());
  }
}
