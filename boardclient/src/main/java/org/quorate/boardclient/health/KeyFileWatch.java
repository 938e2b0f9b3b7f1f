package org.quorate.boardclient.health;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.base.RepeatedTask;
import org.quorate.net.Health;
import org.quorate.net.NodeFault;
import org.slf4j.LoggerFactory;

/**
 * Warns while a node's key file is not the one that it started with, so that its operator need not
 * find that out at the next start. It never writes the file. Thread-safe.
 */
public final class KeyFileWatch implements AutoCloseable {
  private final @Nullable Path file;
  private final byte[] atStart;
  private final RepeatedTask scrub;
  private volatile Health health = Health.READY;

  public KeyFileWatch(@Nullable Path file, Consumer<Throwable> onFatal) {
    this.file = file;
    atStart = read(file);
    scrub = RepeatedTask.scrubWhole("scrub-keys", this::look, onFatal);
  }

  private static byte[] read(@Nullable Path file) {
    try {
      return file != null && Files.isRegularFile(file) ? Files.readAllBytes(file) : new byte[0];
    } catch (IOException unreadable) {
      return new byte[0];
    }
  }

  synchronized void look() {
    if (Arrays.equals(atStart, read(file))) {
      health = Health.READY;
    } else if (health.faults().isEmpty()) {
      health =
          Health.of(
              NodeFault.Kind.KEY_FILE_CHANGED,
              "its key file has changed, or cannot be read. Unless you changed it, put its backup there before the node starts again");
      LoggerFactory.getLogger(KeyFileWatch.class).warn("{}: {}", file, health.cause());
    }
  }

  public Health health() {
    return health;
  }

  @Override
  public void close() {
    scrub.close();
  }
}
