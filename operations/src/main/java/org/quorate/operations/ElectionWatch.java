package org.quorate.operations;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.base.RepeatedTask;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.health.ProbeWatch;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Manifest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link ClusterStatus} up to date, by the rules of {@link StatusProbe}. It asks each
 * process once a second over a standing connection, and sends one probe through the board.
 */
public final class ElectionWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ElectionWatch.class);
  private static final Duration EVERY = Duration.ofSeconds(1);

  /** Hears of each look, on the watch's own thread. */
  public interface Observer {
    void saw(ClusterStatus status, Instant now) throws IOException;
  }

  private final StatusProbe probe;
  private final ProbeWatch board;
  private final BrowserCheck browsers = new BrowserCheck();
  private final InstantSource clock;
  private final Observer observer;
  private final List<RepeatedTask> tasks;
  private volatile @Nullable ClusterStatus latest;
  private boolean isFailing;

  /** The caller closes the network afterwards. */
  public ElectionWatch(Manifest manifest, Network network, InstantSource clock, Observer observer) {
    this.clock = clock;
    this.observer = observer;
    Directory nodes = Directory.of(network, manifest);
    long began = System.nanoTime();
    probe =
        new StatusProbe(
            manifest,
            nodes,
            new RecentAnswers(nodes, () -> (System.nanoTime() - began) / 1_000_000));
    board = new ProbeWatch(manifest, nodes);
    Consumer<Throwable> stopped = failure -> LOG.error("the nodes are no longer watched", failure);
    tasks =
        List.of(
            new RepeatedTask("watch-nodes", Duration.ZERO, this::look, stopped),
            new RepeatedTask("watch-certificates", EVERY, this::tryBrowsers, stopped),
            new RepeatedTask("watch-addresses", EVERY, () -> findMoved(nodes), stopped));
  }

  /** Empty for the first few seconds at most. */
  public Optional<ClusterStatus> latest() {
    return Optional.ofNullable(latest);
  }

  private void look() throws InterruptedException {
    long began = System.nanoTime();
    try {
      ClusterStatus status = browsers.addTo(probe.glance(clock.instant(), board.get().ready()));
      latest = status;
      observer.saw(status, clock.instant());
      isFailing = false;
    } catch (IOException | RuntimeException e) {
      if (!isFailing && !Thread.currentThread().isInterrupted()) {
        LOG.warn("a look at the nodes failed, and it will keep trying", e);
      }
      isFailing = true;
    }
    Thread.sleep(EVERY.minusNanos(System.nanoTime() - began));
  }

  private void tryBrowsers() {
    latest().ifPresent(status -> browsers.tryAll(status, clock.instant()));
  }

  /** Answers bring news of moved nodes, unless the whole board has moved. */
  private void findMoved(Directory nodes) throws InterruptedException {
    if (!board.reachesReplica()) {
      nodes.askBoard();
      Thread.sleep(EVERY.multipliedBy(10));
    }
  }

  @Override
  public void close() {
    board.close();
    tasks.forEach(RepeatedTask::stop);
    tasks.forEach(RepeatedTask::close);
  }
}
