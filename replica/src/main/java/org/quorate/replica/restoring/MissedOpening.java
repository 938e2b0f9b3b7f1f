package org.quorate.replica.restoring;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.quorate.base.Futures;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.election.NotYetNote;
import org.quorate.net.Endpoint;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.journal.JournalKeeper;
import org.quorate.replica.node.WitnessPoll;
import org.quorate.replica.sequencer.StartPermit;

/**
 * Grants the {@link StartPermit} of a sequencer that started after the opening, once a quorum of
 * counters show a {@link NotYetNote} of the log and none that answers knows better. Any quorum that
 * stored an amendment, or gave the masks for a ballot, has an authority in common with them.
 */
public final class MissedOpening implements AutoCloseable {
  /** How long each round waits for all processes. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private static final Duration RETRY = Duration.ofMillis(500);

  private record Asked(
      CompletableFuture<Response> counter, List<CompletableFuture<Response>> servers) {
    boolean counterSays(int status) {
      return Futures.answer(counter).filter(reply -> reply.status() == status).isPresent();
    }
  }

  private final Manifest manifest;
  private final Directory network;
  private final BooleanSupplier isWaiting;
  private final StartPermit permit;
  private volatile boolean closed;

  /** It asks only while {@code isWaiting}: the sequencer has no entry, and no permit. */
  public MissedOpening(
      Manifest manifest, Directory network, BooleanSupplier isWaiting, StartPermit permit) {
    this.manifest = manifest;
    this.network = network;
    this.isWaiting = isWaiting;
    this.permit = permit;
  }

  public void ask() {
    if (closed || !isWaiting.getAsBoolean()) {
      return;
    }
    Definition definition = manifest.definition();
    List<Asked> authorities = new ArrayList<>();
    List<CompletableFuture<Response>> replies = new ArrayList<>();
    for (int j = 1; j <= definition.authorities().size(); j++) {
      Asked one =
          new Asked(
              get(Endpoints.counter(definition, j), NotYetNote.NO_LOG_PATH),
              network.book().servers(j).stream().map(at -> get(at, WitnessPoll.PATH)).toList());
      authorities.add(one);
      replies.add(one.counter());
      replies.addAll(one.servers());
    }
    Futures.then(
        Futures.gather(replies, PATIENCE),
        (_, _) -> {
          if (authorities.stream().filter(this::showsNoLog).count()
                  >= JournalKeeper.quorum(definition)
              && authorities.stream().noneMatch(one -> one.counterSays(409))) {
            permit.grant();
          } else if (!closed) {
            network.after(RETRY, this::ask);
          }
        });
  }

  private CompletableFuture<Response> get(Endpoint process, String path) {
    return network.send(process, Request.get(path), PATIENCE);
  }

  /** Its servers may have given masks while its counter was down. */
  private boolean showsNoLog(Asked authority) {
    return authority.counterSays(200)
        && authority.servers().stream()
            .allMatch(reply -> Futures.answer(reply).filter(this::hasNoEntry).isPresent());
  }

  private boolean hasNoEntry(Response savedHead) {
    try {
      return savedHead.status() == 404 || manifest.policy().verify(savedHead.body()).size() == 1;
    } catch (IllegalArgumentException noHead) {
      return false;
    }
  }

  @Override
  public void close() {
    closed = true;
  }
}
