package org.quorate.boardclient.health;

import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.quorate.base.RepeatedTask;
import org.quorate.net.Health;
import org.quorate.net.NodeFault;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Warns as soon as a data folder's disk has less room than the rest of the election may need, which
 * for a disk that is too small is before the first ballot. Thread-safe.
 */
public final class DiskSpace implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DiskSpace.class);
  private static final Duration EVERY = Duration.ofSeconds(1);

  /** Room for files that come and go, such as two segments of batches. */
  private static final long SLACK_BYTES = 100_000_000;

  private final RepeatedTask looks;
  private volatile Health health = Health.READY;

  /** {@code toCome} gives the bytes that the node stores if everyone votes who has not yet. */
  public DiskSpace(Path folder, LongSupplier toCome, Consumer<Throwable> onFatal) {
    Runnable look = () -> note(judge(folder.toFile().getUsableSpace(), toCome.getAsLong()));
    look.run();
    looks = new RepeatedTask("disk-space", EVERY, look::run, onFatal);
  }

  static Health judge(long free, long toCome) {
    long needed = toCome + SLACK_BYTES;
    return free >= needed
        ? Health.READY
        : Health.of(
            NodeFault.Kind.DISK_NEARLY_FULL,
            "the disk of its data folder has %d MB free, and the rest of the election may need %d MB. The node stops if it is full"
                .formatted(free / 1_000_000, Math.ceilDiv(needed, 1_000_000)));
  }

  private void note(Health now) {
    if (health.faults().isEmpty() && !now.faults().isEmpty()) {
      LOG.warn("{}", now.cause());
    }
    health = now;
  }

  public Health health() {
    return health;
  }

  @Override
  public void close() {
    looks.close();
  }
}
