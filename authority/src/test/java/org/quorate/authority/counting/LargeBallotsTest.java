package org.quorate.authority.counting;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.authority.MockBoard;
import org.quorate.authority.identity.Authority;
import org.quorate.base.testing.LeastHeap;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.reading.HeadTracker;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.lab.fixture.PortBlock;
import org.quorate.lab.fixture.memory.LocalCaster;
import org.quorate.net.HttpNetwork;
import org.quorate.net.ListenOptions;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Majority;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.QuestionRule;
import org.quorate.protocol.roll.MemberKey;

/** A counter with the launcher's least heap, and a backlog of ballots that is larger than that. */
@Timeout(300)
class LargeBallotsTest {
  private static final int QUESTIONS = 4;
  private static final int OPTIONS = 250;
  private static final int BALLOTS = 12_000;

  @TempDir Path dir;

  /** Counts the board's log with eight threads, and prints how many ballots it has. */
  static final class Counting {
    private Counting() {}

    public static void main(String[] args) throws Exception {
      LocalElection election = LocalElection.open(Path.of(args[0]));
      Authority self = Authority.of(election.folder(), election.authorityKeys(1));
      try (Network network = HttpNetwork.node(self.keys().tls(), 1);
          PublicRecord record = PublicRecord.replicas(self.definition(), network);
          LocalCounting local = new LocalCounting(self, 8, network, false)) {
        AtomicLong ballots = new AtomicLong();
        var log = new HeadTracker(record, self.manifest(), _ -> {}).refresh();
        new Dispatcher(self, network, local, List.of(), List::of, _ -> Integer.MAX_VALUE)
            .count(
                log,
                0,
                log.size(),
                log.size(),
                Duration.ofDays(1),
                segment -> ballots.addAndGet(segment.count().ballots()));
        System.out.println("counted " + ballots);
      }
    }
  }

  private static byte[] ballot(LocalElection election) {
    Manifest manifest = election.folder().manifest();
    var secrets =
        IntStream.rangeClosed(1, 7).mapToObj(j -> election.authorityKeys(j).secrets()).toList();
    var keys = MemberKey.derive(manifest, List.of(election.credentials().credential(0)));
    return new LocalCaster(manifest, election.folder(), secrets)
        .cast(keys, List.of(new boolean[QUESTIONS * OPTIONS]))
        .getFirst();
  }

  /** One ballot stands for all, since repeats are looked for only after the count. */
  @Test
  void itCountsThemAll() throws Exception {
    List<String> options = IntStream.range(0, OPTIONS).mapToObj(i -> "Option " + i).toList();
    QuestionRule rule = QuestionRule.among(options, 1, Majority.MORE_THAN_HALF);
    try (PortBlock ports = PortBlock.reserve();
        Network replicas = HttpNetwork.client(1)) {
      LocalElection election =
          LocalElection.at(ports, 7, 1)
              .members(2)
              .questions(QUESTIONS)
              .rules(Collections.nCopies(QUESTIONS, rule))
              .create(dir);
      byte[] ballot = ballot(election);
      assertTrue(ballot.length > 30_000);
      replicas.listen(
          ListenOptions.open(
              new AddressBook(election.folder().manifest().definition()).publicPort(1, 0).address(),
              election.replicaKeys(1).tls(),
              0),
          new MockBoard(election).append(Collections.nCopies(BALLOTS, ballot)));
      String said =
          LeastHeap.run(LeastHeap.java(dir.resolve("output"), Counting.class, dir.toString()));
      assertTrue(said.contains("counted " + BALLOTS), said);
    }
  }
}
