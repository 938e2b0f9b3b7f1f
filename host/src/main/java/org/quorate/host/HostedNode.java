package org.quorate.host;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.base.HeapShare;
import org.quorate.net.Health;
import org.quorate.net.ListenOptions;
import org.quorate.net.Network;
import org.quorate.net.Pin;
import org.quorate.net.Response;
import org.quorate.net.Routes;
import org.quorate.net.SharedPort;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One vote's authority or replica at a host, which runs only while it is wanted. What would end a
 * process of its own ends only its run, and it is started again after a pause. One thread at a time
 * starts and stops it.
 */
final class HostedNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HostedNode.class);

  /** The first pause after a failure, as systemd's for a process. It doubles up to the longest. */
  private static final Duration FIRST_PAUSE = Duration.ofSeconds(2);

  private static final Duration LONGEST_PAUSE = Duration.ofMinutes(1);

  private static final Duration LOOK_EVERY = Duration.ofMillis(25);

  /** Five seconds' worth. A node that is not ready by then says why for itself. */
  private static final int LOOKS = 200;

  interface Starter {
    AutoCloseable start(Network network, Consumer<Throwable> onFatal) throws IOException;
  }

  /** Its threads and theirs are in this group, so that the death of one ends only this run. */
  private final class Run extends ThreadGroup implements HeapShare, VoteLog.Named {
    final NodeNetwork network = new NodeNetwork(dial.get(), ports, vote);
    volatile @Nullable AutoCloseable node;
    volatile @Nullable Throwable failure;
    volatile boolean isEnding;

    Run() {
      super(name);
    }

    @Override
    public long heapBytes() {
      return heap.getAsLong();
    }

    @Override
    public String vote() {
      return vote;
    }

    void fail(Throwable cause) {
      network.cut();
      if (failure == null && !isEnding) {
        failure = cause;
        VoteLog.of(vote)
            .run(() -> LOG.error("its {} stops, with nothing more confirmed", role, cause));
        onChange.run();
      } else {
        LOG.debug("{} failed as it was ending", name, cause);
      }
    }

    /** So that to whoever woke it, waking is a short wait and not a failure. */
    void openWhenReady(int looksLeft) {
      if (looksLeft > 0 && ask(Routes.HEALTH).filter(health -> health.status() == 200).isEmpty()) {
        network.after(LOOK_EVERY, () -> openWhenReady(looksLeft - 1));
        return;
      }
      synchronized (this) {
        if (!isEnding) {
          ports.values().forEach(NodePort::open);
        }
      }
      onChange.run();
    }

    @Override
    public void uncaughtException(Thread thread, Throwable cause) {
      fail(cause);
    }
  }

  private final String name;
  private final String role;
  private final Supplier<Network> dial;
  private final Starter starter;
  private final Runnable onChange;
  private final String vote;
  private final LongSupplier heap;
  private final Map<String, NodePort> ports = new LinkedHashMap<>();
  private @Nullable Run run;
  private Duration pause = FIRST_PAUSE;
  private Instant startedAt = Instant.MIN;
  private Instant notBefore = Instant.MIN;
  private volatile String fault = "";
  private volatile boolean canStart = true;

  /**
   * @param dial gives a client that proves the node's key
   * @param heap the bytes that it may plan with
   * @param onChange hears when it has become ready, or has failed
   */
  HostedNode(
      String role,
      String vote,
      Supplier<Network> dial,
      LongSupplier heap,
      Starter starter,
      Runnable onChange) {
    name = "the " + role + " of vote " + vote;
    this.role = role;
    this.vote = vote;
    this.heap = heap;
    this.dial = dial;
    this.starter = starter;
    this.onChange = onChange;
  }

  /** The first is its public one. Add them before it runs. */
  void addPort(SharedPort shared, ListenOptions options, Set<Pin> nodes, Demand demand) {
    ports.put(options.address(), new NodePort(shared, options, nodes, demand, () -> canStart));
  }

  /** Blocks until it listens, unless it must pause after a failure. */
  void keepRunning(Instant now) throws InterruptedException {
    endIfFailed(now);
    if (run == null && !now.isBefore(notBefore)) {
      canStart = true;
      startedAt = now;
      Run next = new Run();
      run = next;
      Runnable start =
          () -> {
            try {
              next.node = starter.start(next.network, next::fail);
              fault = "";
              next.openWhenReady(LOOKS);
            } catch (IOException e) {
              next.fail(e);
            }
          };
      Thread.ofPlatform().group(next).daemon().name("start-node").start(start).join();
      endIfFailed(now);
    }
  }

  private void endIfFailed(Instant now) {
    Throwable failure = run == null ? null : run.failure;
    if (failure != null) {
      boolean lasted = now.isAfter(startedAt.plus(LONGEST_PAUSE));
      pause = lasted ? FIRST_PAUSE : pause;
      notBefore = now.plus(pause);
      pause = Collections.min(List.of(pause.multipliedBy(2), LONGEST_PAUSE));
      fault = "stopped: " + Objects.toString(failure.getMessage(), failure.toString());
      refuse();
    }
  }

  /** Stops it until a request comes. */
  void sleep() {
    stop();
    canStart = true;
  }

  /** Stops it, and turns requests away until it is next told to run or sleep. */
  void refuse() {
    canStart = false;
    stop();
  }

  private void stop() {
    Run ending = run;
    run = null;
    if (ending != null) {
      synchronized (ending) {
        ending.isEnding = true;
      }
      try (Network _ = ending.network;
          AutoCloseable _ = ending.node) {
        LOG.debug("{} stops", name);
      } catch (Exception e) {
        LOG.warn("{} did not stop cleanly", name, e);
      }
    }
    ports.values().forEach(NodePort::shut);
  }

  /** Whether it runs, and would not serve a member now. */
  boolean isUnready() {
    return ask(Routes.HEALTH).filter(health -> health.status() != 200).isPresent();
  }

  /** The answer at its public port, if it runs. */
  Optional<Response> ask(String path) {
    return ports.values().iterator().next().ask(path);
  }

  /** Why its last run failed, or what is wrong with this one. Starting is no trouble. */
  Optional<String> trouble(Instant now, boolean hasPartners) {
    if (!fault.isEmpty()) {
      return Optional.of(fault);
    }
    return ask(Routes.HEALTH)
        .filter(_ -> hasPartners && now.isAfter(startedAt.plus(LONGEST_PAUSE)))
        .map(Health::of)
        .filter(health -> !health.faults().isEmpty())
        .map(Health::cause);
  }

  @Override
  public void close() {
    refuse();
    ports.values().forEach(NodePort::close);
  }
}
