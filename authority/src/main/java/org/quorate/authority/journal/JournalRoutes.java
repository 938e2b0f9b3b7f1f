package org.quorate.authority.journal;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.authority.counting.CounterFiles;
import org.quorate.authority.counting.NotYetNotes;
import org.quorate.authority.identity.Authority;
import org.quorate.base.Overloaded;
import org.quorate.base.Require;
import org.quorate.boardclient.journal.JournalReader;
import org.quorate.election.NotYetNote;
import org.quorate.net.Health;
import org.quorate.net.Network;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Routes;
import org.quorate.protocol.journal.JournalAuthor;
import org.quorate.protocol.journal.JournalReply;
import org.quorate.protocol.journal.JournalRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the registrars' journals, and what they show of the log. A store that is full or fails
 * never stops the counter.
 */
public final class JournalRoutes implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(JournalRoutes.class);
  private static final Duration RETRY = Duration.ofSeconds(5);

  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private final Authority self;
  private final Set<Pin> nodes;
  private final List<JournalStore> stores;
  private final NotYetNotes notYet;
  private volatile boolean hasAsked;

  /** It opens no file until it is asked. */
  public JournalRoutes(Authority self, CounterFiles files) {
    this.self = self;
    notYet = files.notYet();
    nodes =
        Stream.concat(
                self.definition().replicas().stream().map(one -> Pin.of(one.pin())),
                self.definition().authorities().stream().map(one -> Pin.of(one.pin())))
            .collect(Collectors.toSet());
    stores =
        IntStream.rangeClosed(1, self.definition().registrars())
            .mapToObj(k -> new JournalStore(self.manifest(), files.folder(), k))
            .toList();
  }

  public void addTo(Routes routes) {
    routes.post(
        JournalRequest.PATH,
        request ->
            CompletableFuture.supplyAsync(() -> answer(request), Thread::startVirtualThread));
    routes.get(
        NotYetNote.NO_LOG_PATH,
        _ -> CompletableFuture.supplyAsync(this::showNoLog, Thread::startVirtualThread));
  }

  /** Fills each store that is no witness from the other counters, if it can. For one thread. */
  public void catchUp(Network network) {
    try {
      for (int k = 1; k <= stores.size() && self.definition().makesBallots(); k++) {
        JournalStore store = stores.get(k - 1);
        if (!store.answer(new JournalRequest.Read(0)).isWitness()) {
          JournalAuthor author = JournalAuthor.of(self.manifest(), self.election(), k);
          new JournalReader(author, network, PATIENCE).askOthers().ifPresent(store::catchUp);
          noteAmendments(List.of(store));
        }
      }
    } catch (IOException | RuntimeException e) {
      LOG.debug("it cannot fetch the register's journal just now: {}", e.toString());
    }
    hasAsked = true;
  }

  /** An operator who moves one authority after another waits for this. */
  public Health health() {
    return hasAsked || stores.isEmpty()
        ? Health.READY
        : Health.starting("it is asking the other authorities for the register's journal");
  }

  private Response showNoLog() {
    try {
      noteAmendments(stores);
      return notYet.showNoLog();
    } catch (UncheckedIOException e) {
      return Response.busy(RETRY, "this authority cannot read the register's journal just now");
    }
  }

  private void noteAmendments(List<JournalStore> some) {
    try {
      if (some.stream().anyMatch(JournalStore::hasAmendments)) {
        notYet.amendmentIsStored();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Response answer(Request request) {
    try {
      int registrar = JournalRequest.registrarIn(request.body());
      Require.that(registrar >= 1 && registrar <= stores.size(), "there is no such registrar");
      JournalRequest asked =
          JournalRequest.decode(
              JournalAuthor.of(self.manifest(), self.election(), registrar),
              self.number(),
              nodes.contains(request.caller().pin()),
              request.body());
      JournalStore store = stores.get(registrar - 1);
      JournalReply reply = store.answer(asked);
      noteAmendments(List.of(store));
      Response answer = Response.ok(reply.encode());
      return notYet.showsNoAmendment()
          ? answer.withHeader(NotYetNote.NO_AMENDMENT_HEADER, "1")
          : answer;
    } catch (IllegalArgumentException e) {
      return Response.text(422, String.valueOf(e.getMessage()));
    } catch (Overloaded | UncheckedIOException e) {
      LOG.warn("it cannot keep the register's journal: {}", e.getMessage());
      return Response.busy(RETRY, "this authority cannot keep the register's journal just now");
    }
  }

  /** Deletes every store. The counter must be stopped. */
  public void delete() throws IOException {
    for (JournalStore store : stores) {
      store.delete();
    }
  }

  @Override
  public void close() {
    stores.forEach(JournalStore::close);
  }
}
