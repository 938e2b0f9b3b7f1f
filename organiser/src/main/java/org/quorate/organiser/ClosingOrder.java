package org.quorate.organiser;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.quorate.election.OfficerKeyring;
import org.quorate.protocol.Close;
import org.quorate.protocol.Manifest;
import org.quorate.reader.Endpoints;
import org.quorate.reader.Proven;
import org.quorate.wire.Endpoint;
import org.quorate.wire.Futures;
import org.quorate.wire.Network;
import org.quorate.wire.Request;
import org.quorate.wire.Response;

/** The officer's signed order to close. Authorities learn of it from the board. */
public final class ClosingOrder {
  /** A replica holds a post for up to 10 s while it waits for the receipt. */
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(12);

  private static final Duration RETRY_GAP = Duration.ofMillis(500);

  private final Manifest manifest;
  private final byte[] entry;

  public ClosingOrder(Manifest manifest, OfficerKeyring officer) {
    Backup.requireOfficer(manifest.definition(), officer);
    this.manifest = manifest;
    this.entry = Close.ordered(manifest, officer.signing()).encode(manifest);
  }

  /**
   * Posts the order to every replica until one proves that the log has a close entry, this one or
   * an earlier one. Returns that entry's position.
   */
  public long post(Network network, Duration patience) throws IOException, InterruptedException {
    CompletableFuture<Long> position = new CompletableFuture<>();
    for (int r = 1; r <= manifest.definition().replicas().size(); r++) {
      keepPosting(network, r, 0, position);
    }
    try {
      return position.get(patience.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException(
          "no replica proved the close within %d s. The order may still take effect: see `quorate status`, and run this again."
              .formatted(patience.toSeconds()),
          e);
    } finally {
      position.cancel(false);
    }
  }

  private void keepPosting(
      Network network, int replica, int attempt, CompletableFuture<Long> position) {
    if (position.isDone()) {
      return;
    }
    Endpoint worker = Endpoints.worker(manifest.definition(), replica, attempt);
    Futures.then(
        network
            .send(worker, Request.post("/close", entry), REPLY_TIMEOUT)
            .thenCompose(_ -> network.send(worker, Request.get("/close"), REPLY_TIMEOUT))
            .thenApplyAsync(this::provenPosition),
        (proven, _) -> {
          if (proven != null) {
            position.complete(proven);
          } else if (!position.isDone()) {
            network.after(RETRY_GAP, () -> keepPosting(network, replica, attempt + 1, position));
          }
        });
  }

  private long provenPosition(Response response) {
    Proven proven = Proven.decode(response.body());
    Close.decode(manifest, proven.entry());
    return proven.verify(manifest.policy()).index();
  }
}
