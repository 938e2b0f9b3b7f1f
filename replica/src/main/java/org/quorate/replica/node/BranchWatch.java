package org.quorate.replica.node;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.base.RepeatedTask;
import org.quorate.boardclient.reading.HeadTracker;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.boardclient.reading.RecordSource;
import org.quorate.boardclient.reading.SavedRecord;
import org.quorate.net.Handler;
import org.quorate.net.Health;
import org.quorate.net.Network;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a worker that is catching up from one that never can, since the board has forked. While the
 * worker serves no current head, it compares its saved one with the other replicas'. Only two
 * certified heads that conflict count, so no liar can make it complain.
 */
final class BranchWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BranchWatch.class);
  private static final Duration EVERY = Duration.ofSeconds(5);
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final Health FORKED =
      Health.halted(
          "the board has forked, so it cannot catch up. Keep its folder, and run `quorate monitor`");

  private final Manifest manifest;
  private final Network network;
  private final Pin self;
  private @Nullable RepeatedTask task;
  private volatile Health health = Health.READY;

  BranchWatch(Manifest manifest, Network network, int replica) {
    this.manifest = manifest;
    this.network = network;
    this.self = Pin.of(manifest.definition().replica(replica).pin());
  }

  /** {@code worker} is its public routes, which it need not dial. */
  void start(Handler worker) {
    RecordSource own =
        (path, _) -> {
          Response reply = Futures.awaitIo(worker.handle(Request.get("/" + path)), PATIENCE);
          if (reply.status() != 200) {
            throw new NoSuchFileException(path);
          }
          return new ByteArrayInputStream(reply.body());
        };
    task =
        new RepeatedTask(
            "branch-watch", EVERY, () -> look(own), e -> LOG.error("cannot watch for a fork", e));
  }

  Health health() {
    return health;
  }

  private void look(RecordSource own) {
    if (servesAHead(own)) {
      health = Health.READY;
    } else if (health.ready() && findsFork(new SavedRecord(own))) {
      LOG.error("this replica is not ready: {}", FORKED.cause());
      health = FORKED;
    }
  }

  private static boolean servesAHead(RecordSource own) {
    try {
      own.open("checkpoint", 0).close();
      return true;
    } catch (IOException notReady) {
      return false;
    }
  }

  private boolean findsFork(RecordSource own) {
    List<RecordSource> sources = new ArrayList<>(List.of(own));
    try (PublicRecord board = PublicRecord.replicas(manifest.definition(), network)) {
      board.sources().stream()
          .filter(worker -> !worker.owner().equals(self))
          .forEach(worker -> sources.add(new SavedRecord(worker)));
    }
    try (PublicRecord all = PublicRecord.of(sources)) {
      HeadTracker heads = new HeadTracker(all, manifest, _ -> {});
      heads.compareWith(own);
      heads.compareAll(sources, List.of(), PATIENCE);
      return heads.fork().isPresent();
    } catch (IOException cannotTell) {
      return false;
    }
  }

  @Override
  public void close() {
    if (task != null) {
      task.close();
    }
  }
}
