package org.quorate.lab.drill.node;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.quorate.lab.drill.workload.Lie;
import org.quorate.net.Endpoint;
import org.quorate.net.Handler;
import org.quorate.net.Heartbeats;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.replica.worker.PeerProtocol;

/** Lies that are after the honest nodes' time, memory or disks. */
final class GreedyLies {
  private GreedyLies() {}

  /** {@code scratch} is a file that it may make. It takes no room on the disk. */
  static Map<Lie, Meddler> of(Network timers, Path scratch) {
    return Map.of(
        Lie.ENDLESS_BEATS, new Beating(timers, 1, Duration.ofMillis(200)),
        Lie.TRICKLE, new Beating(timers, Heartbeats.MAX_BEAT_BYTES, Duration.ofMillis(40)),
        Lie.LARGE_ANSWERS, new LargeAnswers(scratch),
        Lie.JUNK_BATCHES, new JunkBatches());
  }

  private record Beating(Network timers, int bytes, Duration every) implements Meddler {
    @Override
    public CompletableFuture<Response> incoming(Request request, Handler honest) {
      // A one-way message has nobody to beat to, and is never left.
      if (request.hold().hearsBeats()) {
        beat(request.hold());
      }
      return Meddler.silence();
    }

    private void beat(Heartbeats hold) {
      if (!hold.hasLeft()) {
        hold.beat(new byte[bytes]);
        timers.after(every, () -> beat(hold));
      }
    }
  }

  private record LargeAnswers(Path file) implements Meddler {
    @Override
    public CompletableFuture<Response> incoming(Request request, Handler honest) {
      if (file.toFile().length() == 0) {
        try (RandomAccessFile sparse = new RandomAccessFile(file.toFile(), "rw")) {
          sparse.setLength(1 << 30);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
      return Response.ofFile(file).now();
    }
  }

  /** Follows each batch with copies in which the last ballot is spoiled, each in another way. */
  private record JunkBatches() implements Meddler {
    private static final int COPIES = 8;

    @Override
    public CompletableFuture<Response> outgoing(
        Endpoint to, Request request, Duration timeout, Network wire) {
      CompletableFuture<Response> honest = wire.send(to, request, timeout);
      if (request.path().equals(PeerProtocol.STORE) || request.path().equals(PeerProtocol.VERIFY)) {
        for (int copy = 1; copy <= COPIES; copy++) {
          byte[] junk = request.body().clone();
          junk[junk.length - copy] ^= (byte) ThreadLocalRandom.current().nextInt(1, 256);
          var _ = wire.send(to, Request.post(request.path(), junk), timeout);
        }
      }
      return honest;
    }
  }
}
