package org.quorate.boardclient.reading;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.quorate.base.Futures;

/**
 * A download that must keep a least pace, where a socket's own time-out starts again at each byte.
 * Each wait is on a virtual thread, since interrupting that closes the socket.
 */
final class PacedStream extends InputStream {
  private static final int STAGE_BYTES = 1 << 20;

  private final String name;
  private final Duration forEachStage;
  private final InputStream in;
  private Duration left;
  private long received;
  private boolean abandoned;

  /** Each MiB, the first with its opening, may keep its reader waiting for so long. */
  PacedStream(String name, Duration forEachStage, Callable<InputStream> opening)
      throws IOException {
    this.name = name;
    this.forEachStage = forEachStage;
    left = forEachStage;
    in = await(opening);
  }

  private <T> T await(Callable<T> step) throws IOException {
    CompletableFuture<T> done = new CompletableFuture<>();
    long began = System.nanoTime();
    Thread thread =
        Thread.startVirtualThread(
            () -> {
              try {
                done.complete(step.call());
              } catch (Exception e) {
                done.completeExceptionally(e);
              }
            });
    try {
      Futures.awaitAll(List.of(done), left);
    } finally {
      left = left.minusNanos(System.nanoTime() - began);
      if (done.isCancelled()) {
        abandoned = true;
        thread.interrupt();
      }
    }
    if (abandoned) {
      throw new IOException(name + " comes too slowly");
    }
    return Futures.awaitIo(done, Duration.ZERO);
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return readNBytes(one, 0, 1) == 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] out, int at, int length) throws IOException {
    int count = await(() -> in.read(out, at, length));
    long before = received;
    received += Math.max(0, count);
    if (received / STAGE_BYTES > before / STAGE_BYTES) {
      left = forEachStage;
    }
    return count;
  }

  /** Closing may read what is left, so that the connection can be used again. */
  @Override
  public void close() throws IOException {
    if (!abandoned) {
      await(
          () -> {
            in.close();
            return true;
          });
    }
  }
}
