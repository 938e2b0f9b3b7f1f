package org.quorate.authority.issuing;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.authority.MemoryNetwork;
import org.quorate.authority.identity.Authority;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.net.Endpoint;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Notice;

class CloseWatchLinksTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 16})
  void itsLinksAndRequestsDoNotGrowWithTheWorkers(int workers, @TempDir Path dir)
      throws IOException {
    LocalElection election = LocalElection.offline(2, 10).members(2).create(dir);
    Manifest manifest = election.folder().manifest();
    AddressBook book = new AddressBook(manifest.definition());
    for (int r = 1; r <= 10; r++) {
      String host = "added-" + r + ":";
      List<Notice.Change> added =
          IntStream.range(1, workers)
              .<Notice.Change>mapToObj(w -> new Notice.AddWorker(host + w, host + (100 + w)))
              .toList();
      var key = election.replicaKeys(r).signing();
      book = book.with(Notice.sign(manifest, new Notice.Party(false, r), added, key));
    }
    Queue<String> asked = new ConcurrentLinkedQueue<>();
    try (MemoryNetwork network = new MemoryNetwork()) {
      for (int r = 1; r <= 10; r++) {
        for (Endpoint worker : book.publicPorts(r)) {
          network.handlers.put(
              worker.address(),
              _ -> {
                asked.add(worker.address());
                return Response.text(404, "").now();
              });
        }
      }
      CloseWatch watch =
          new CloseWatch(
              Authority.of(election.folder(), election.authorityKeys(1)),
              Directory.of(network, manifest, book),
              new VotingHours(manifest.definition(), Clock.systemUTC()));
      IntStream.range(0, 30).forEach(_ -> watch.poll());
    }
    assertEquals(30 * 4 * 2, asked.size());
    assertEquals(10, Set.copyOf(asked).size());
  }
}
