package org.quorate.boardclient.reading;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.net.Cancel;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Notice;

/** B951: silent workers do not make a command take the board for dead. */
class BoardQueryTest {
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  /** Its timers take no real time. A worker answers only in the first half of the patience. */
  private static final class MostlySilent extends ForwardingNetwork {
    final Set<Endpoint> alive = ConcurrentHashMap.newKeySet();

    @SuppressWarnings(
        "ThreadLocalUsage") // Answers are read on other threads, whose timers are their own.
    private final ThreadLocal<Duration> now = ThreadLocal.withInitial(() -> Duration.ZERO);

    MostlySilent() {
      super(HttpNetwork.client(1));
    }

    @Override
    public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
      boolean answers = alive.contains(to) && now.get().compareTo(PATIENCE.dividedBy(2)) < 0;
      return answers ? Response.text(404, "").now() : new CompletableFuture<>();
    }

    @Override
    public Cancel after(Duration delay, Runnable task) {
      now.set(now.get().plus(delay));
      task.run();
      now.set(now.get().minus(delay));
      return () -> {};
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 9, 140})
  void everyReplicaAnswersWhicheverOfItsWorkersIsLeft(int workers, @TempDir Path dir)
      throws IOException {
    LocalElection election = LocalElection.offline(2, 4).members(2).create(dir);
    Manifest manifest = election.folder().manifest();
    AddressBook book = new AddressBook(manifest.definition());
    for (int r = 1; r <= 4; r++) {
      String host = "r" + r + ":";
      List<Notice.Change> added =
          IntStream.range(1, workers)
              .<Notice.Change>mapToObj(w -> new Notice.AddWorker(host + w, host + (500 + w)))
              .toList();
      var key = election.replicaKeys(r).signing();
      book = book.with(Notice.sign(manifest, new Notice.Party(false, r), added, key));
    }
    MostlySilent silent = new MostlySilent();
    try (Network network = Directory.of(silent, manifest, book)) {
      for (int left = 0; left < workers; left++) {
        silent.alive.clear();
        for (int r = 1; r <= 4; r++) {
          silent.alive.add(book.publicPort(r, left));
        }
        assertEquals(
            List.of(404, 404, 404, 404),
            new BoardQuery(manifest, network)
                .ask(Request.get("/close"), Response::status, 4, PATIENCE),
            "with only worker " + left);
      }
    }
  }
}
