package org.quorate.authority.issuing;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.authority.MemoryNetwork;
import org.quorate.authority.identity.Authority;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Notice;

class CloseWatchTest {
  private static final int ADDED = 8;

  /** Each of ten replicas has its first worker up, and eight added ones that are gone. */
  @Test
  void everyPollReachesAnHonestReplicaThoughMostWorkersAreGone(@TempDir Path dir)
      throws IOException {
    LocalElection election = LocalElection.offline(2, 10).members(2).create(dir);
    Manifest manifest = election.folder().manifest();
    Set<Integer> reached = ConcurrentHashMap.newKeySet();
    try (MemoryNetwork network = new MemoryNetwork()) {
      AddressBook book = new AddressBook(manifest.definition());
      for (int r = 1; r <= 10; r++) {
        int replica = r;
        network.handlers.put(
            book.publicPort(r, 0).address(),
            _ -> {
              reached.add(replica);
              return Response.text(404, "").now();
            });
        List<Notice.Change> added =
            IntStream.range(0, ADDED)
                .mapToObj(w -> "added-" + replica + "-" + w)
                .<Notice.Change>map(host -> new Notice.AddWorker(host + ":1", host + ":2"))
                .toList();
        var key = election.replicaKeys(r).signing();
        book = book.with(Notice.sign(manifest, new Notice.Party(false, r), added, key));
      }
      CloseWatch watch =
          new CloseWatch(
              Authority.of(election.folder(), election.authorityKeys(1)),
              Directory.of(network, manifest, book),
              new VotingHours(manifest.definition(), Clock.systemUTC()));
      for (int poll = 1; poll <= 30; poll++) {
        reached.clear();
        watch.poll();
        assertEquals(4, reached.size(), "the replicas that poll " + poll + " reached");
      }
    }
  }
}
