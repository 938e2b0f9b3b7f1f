package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.protocol.entries.Amendment.NONE;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.boardclient.closing.SignatureList;
import org.quorate.boardclient.journal.JournalCache;
import org.quorate.boardclient.journal.JournalWriter;
import org.quorate.boardclient.orders.AmendmentGroup;
import org.quorate.boardclient.reading.BoardQuery;
import org.quorate.lab.fixture.MemoryJournals;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.Network;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.entries.Extension;
import org.quorate.protocol.entries.ExtensionSignature;
import org.quorate.protocol.journal.Contents;
import org.quorate.tlog.SignedHead;
import org.quorate.tlog.TreeHead;

/** A board logs groups of amendments in order, and a restore takes them from the journal. */
class RestoredAmendmentsTest {
  private static final int SPARE = TestBoard.MEMBERS;

  @TempDir Path folder;
  private final List<String> said = new ArrayList<>();
  private final List<ExtensionSignature> signatures = new ArrayList<>();
  private TestBoard board;
  private RestoreSteps steps;
  private MemoryJournals journals;
  private JournalWriter registrar;
  private Path copy;

  /** What the first authority has saved, if anything. */
  private volatile SignedHead witnessed;

  private static final class Cache implements JournalCache {
    private final List<Stored> all = new ArrayList<>();

    @Override
    public long size() {
      return all.size();
    }

    @Override
    public byte[] transaction(long number) {
      return all.get((int) number - 1).transaction();
    }

    @Override
    public void add(List<Stored> next) {
      all.addAll(next);
    }
  }

  private void begin(int workers, int spares) throws IOException {
    board = new TestBoard(folder, workers, e -> e.spares(spares)).startAll();
    steps = new RestoreSteps(board, workers, folder);
    journals = new MemoryJournals(board.manifest, board.election.folder());
    int index = board.manifest.definition().registrarIndex(1);
    registrar =
        new JournalWriter(
            board.manifest,
            journals.around(board.client),
            board.keys(index, index + 1).getFirst(),
            new byte[32],
            new Cache(),
            InstantSource.system(),
            TestBoard.PATIENCE);
    registrar.claim();
    board.cast(board.ballots(0, 1), 1, 1);
    copy = steps.mirror("copy", 2);
  }

  @AfterEach
  void stop() throws IOException {
    board.close();
  }

  private List<byte[]> replacements(int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> board.election.amendment(i, SPARE + i)).toList();
  }

  private List<byte[]> store(List<byte[]> entries) throws IOException {
    registrar.append(new Contents(entries, List.of(), new byte[0]));
    return entries;
  }

  private List<AmendmentGroup.Outcome> post(List<byte[]> entries) throws IOException {
    return new AmendmentGroup(new BoardQuery(board.manifest, board.client), entries)
        .post(TestBoard.PATIENCE);
  }

  /** One authority keeps the head at this size, and none of its entries. */
  private TreeHead loseEveryDisk(long size) throws IOException {
    TestBoard.eventually("a head of " + size, () -> steps.head(1).size() == size);
    witnessed = steps.head(1);
    for (int replica = 1; replica <= 4; replica++) {
      board.stop(replica);
      board.wipe(replica);
    }
    return witnessed.head();
  }

  private Network authorities(Network own) {
    Pin first = Pin.of(board.manifest.definition().authority(1).pin());
    return new ForwardingNetwork(journals.around(own)) {
      @Override
      public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
        if (to.pin().equals(first) && request.path().equals(SignatureList.EVERY)) {
          return SignatureList.encode(signatures).now();
        }
        return to.pin().equals(first)
                && request.path().equals("/saved-checkpoint")
                && witnessed != null
            ? Response.ok(witnessed.note()).now()
            : super.send(to, request, timeout);
      }
    };
  }

  private TreeHead restore() throws IOException {
    return steps.restoreWith(copy, this::authorities, said::add, 1, 2, 3, 4);
  }

  @Test
  void aWholeGroupIsLoggedInOrderAndRestoredToTheVeryHead() throws IOException {
    begin(1, 300);
    List<byte[]> group = store(replacements(0, AmendmentGroup.MOST).reversed());

    List<AmendmentGroup.Outcome> outcomes = post(group);

    assertEquals(AmendmentGroup.Kind.KEPT_OUT, outcomes.getLast().kind(), "she has voted");
    assertEquals(
        LongStream.range(2, 257).boxed().toList(),
        outcomes.stream().limit(255).map(AmendmentGroup.Outcome::position).toList());
    assertEquals(outcomes, post(group));
    assertEquals(loseEveryDisk(257), restore());
  }

  @Test
  void aGroupWithOneForgedOrRepeatedEntryLogsNothing() throws IOException {
    begin(1, 5);
    List<byte[]> group = replacements(1, 4);
    List<byte[]> repeated = List.of(group.get(0), group.get(0));
    List<byte[]> forged =
        List.of(group.get(0), new Amendment(2, NONE).encode(List.of(new byte[64])));

    for (List<byte[]> bad : List.of(repeated, forged)) {
      assertEquals(422, board.ask(1, 1, AmendmentGroup.request(bad)).status());
    }
    assertEquals(2, post(group.subList(2, 3)).getFirst().position());
  }

  /** B1703: a lying worker shuffles one group, and the board misses another. */
  @Test
  void aRestoreFindsAnOrderThatIsNotTheJournals() throws IOException {
    begin(1, 20);
    store(replacements(1, 4));
    post(store(replacements(4, 9)).reversed());
    TreeHead lost = loseEveryDisk(7);

    assertEquals(lost.size() + 3, restore().size());
    assertTrue(said.getFirst().contains("had kept: 5"), said.toString());
  }

  /** B1703: no counter has read the extension, which only some of its signers are in. */
  @Test
  void aLostExtensionIsMadeAgainInItsPlace() throws IOException {
    begin(1, 20);
    Instant later = board.manifest.definition().closes().plus(Duration.ofHours(1));
    IntStream.rangeClosed(1, 7).forEach(j -> signatures.add(board.election.extension(j, later)));
    post(store(replacements(1, 4)));
    Extension logged = Extension.of(board.manifest, signatures.subList(2, 6));
    board.ask(1, 1, Request.post(SignatureList.WHOLE, logged.encode()));
    TestBoard.eventually("the extension is logged", () -> steps.head(1).size() == 6);
    post(store(replacements(4, 6)));

    assertEquals(loseEveryDisk(8), restore());
  }

  @Test
  void aLostBallotIsStillRefused() throws IOException {
    begin(1, 20);
    board.cast(board.ballots(9, 10), 1, 1);
    post(store(replacements(1, 3)));
    store(replacements(3, 5));
    loseEveryDisk(5);

    Exception refusal = assertThrows(IllegalArgumentException.class, this::restore);
    assertTrue(refusal.getMessage().contains("would lose ballots"), refusal.getMessage());
  }

  /** B969: the one confirmed revocation is the last in the journal. */
  @Test
  void interruptedChangesPastACapAreLeftOutAndAConfirmedOneIsNot() throws IOException {
    begin(1, 2);
    int cap = Amendment.revocationLimit(board.manifest.definition());
    store(
        IntStream.rangeClosed(1, cap + 1)
            .mapToObj(member -> board.election.amendment(member, NONE))
            .toList());
    post(store(List.of(board.election.amendment(cap + 2, NONE))));
    loseEveryDisk(3);

    assertEquals(2 + cap, restore().size());
    assertTrue(said.getLast().contains("left out: 2"), said.toString());
  }

  /** B968: each replica is three processes, and one restarts before the last change. */
  @Test
  void aRestoreHasWhatWasStoredAfterAReplicaRestartedAndNotWhatWasRefused() throws IOException {
    begin(2, 5);
    board.stop(3);
    board.stop(4);
    store(replacements(1, 3));
    board.stop(2);
    board.start(2, Clock.systemUTC());
    registrar.append(
        new Contents(replacements(3, 4), List.of(new Amendment(1, SPARE + 1)), new byte[0]));

    assertEquals(4, steps.restoreWith(copy, this::authorities, said::add, 3, 4).size());
  }

  @Test
  void threeEmptiedAuthoritiesCostNothingAndAFourthNeedsTheRegistrar() throws IOException {
    begin(1, 5);
    post(store(replacements(1, 3)));
    TreeHead lost = loseEveryDisk(4);
    witnessed = null;
    IntStream.rangeClosed(1, 4).forEach(journals::empty);

    Exception refusal = assertThrows(IllegalStateException.class, this::restore);
    assertTrue(refusal.getMessage().contains("roll repost"), refusal.getMessage());
    registrar.refill(Set.of());
    IntStream.rangeClosed(5, 7).forEach(journals::empty);
    assertEquals(lost, restore());
  }
}
