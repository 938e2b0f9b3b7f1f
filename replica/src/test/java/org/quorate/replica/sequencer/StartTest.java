package org.quorate.replica.sequencer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.Disk;
import org.quorate.consensus.Message;
import org.quorate.consensus.QuorumCertificate;
import org.quorate.consensus.Vote;

/** One log for each election: who may begin it, and who must wait. Time here is simulated. */
class StartTest {
  private static final Instant OPENS = Instant.parse("2030-05-12T08:00:00Z");
  private static final long STEP_MS = 20;

  /** Far longer than any time-out, and than the grace after which a replica counts itself. */
  private static final long A_LONG_WHILE_MS = 120_000;

  private record Letter(int from, int to, byte[] message) {}

  @TempDir Path folder;
  private LocalBoard board;
  private final Map<Integer, SimDisk> disks = new HashMap<>();
  private final Map<Integer, SequencerCore> running = new TreeMap<>();
  private final Queue<Letter> mail = new ArrayDeque<>();
  private final List<StartPermit> permits = new ArrayList<>();
  private Instant wallClock = OPENS.minusSeconds(60);
  private BiPredicate<Integer, Message> arrives = (_, _) -> true;
  private long now;

  @BeforeEach
  void makeBoard() {
    makeBoard(4);
  }

  private void makeBoard(int replicas) {
    board = new LocalBoard(replicas, folder);
    board.permits =
        () -> {
          permits.add(new StartPermit(OPENS, () -> wallClock));
          return permits.getLast();
        };
  }

  private void start(int... replicas) {
    for (int r : replicas) {
      running.put(
          r,
          new SequencerCore(
              board.config(r).setup(new VouchedBatches(board.committee)),
              disks.computeIfAbsent(r, _ -> new SimDisk())));
    }
  }

  private void stop(int... replicas) {
    IntStream.of(replicas).forEach(r -> running.remove(r).close());
    mail.clear();
  }

  private void wipe(int... replicas) {
    IntStream.of(replicas).forEach(disks::remove);
  }

  private void submit(int replica, int from, int to) {
    running.get(replica).submit(board.certify(replica, LocalBoard.ballots(from, to)), now);
  }

  /** Runs the board for a long while, and tells whether all these replicas came to be so. */
  private boolean comeTo(Predicate<SequencerCore.View> wanted, int... replicas) {
    return runUntil(() -> IntStream.of(replicas).allMatch(r -> wanted.test(running.get(r).view())));
  }

  private boolean runUntil(BooleanSupplier condition) {
    for (long end = now + A_LONG_WHILE_MS; now < end && !condition.getAsBoolean(); now += STEP_MS) {
      for (Letter letter; (letter = mail.poll()) != null; ) {
        SequencerCore peer = running.get(letter.to());
        if (peer != null) {
          Envelope sent = Envelope.decode(letter.message());
          int to = letter.to();
          List<Message> arrived =
              sent.consensus().stream().filter(one -> arrives.test(to, one)).toList();
          peer.receive(
              letter.from(), new Envelope(sent.certificates(), arrived, sent.heads()), now);
        }
      }
      running.forEach((r, core) -> core.turn(now, (to, sent) -> mail.add(new Letter(r, to, sent))));
    }
    return condition.getAsBoolean();
  }

  private void assertAllStart() {
    assertTrue(comeTo(view -> view.started() && view.ready(), 1, 2, 3, 4));
  }

  private void assertAllStayUnready() {
    submit(1, 900, 901);
    assertFalse(runUntil(() -> running.values().stream().anyMatch(core -> core.view().ready())));
  }

  @Test
  void anIdleBoardStartsWhenVotingOpensAndThenSurvivesAFullRestart() {
    start(1, 2, 3, 4);
    assertTrue(comeTo(SequencerCore.View::ready, 1));
    assertFalse(comeTo(SequencerCore.View::started, 1));
    wallClock = OPENS;
    assertAllStart();

    stop(1, 2, 3, 4);
    wipe(4);
    start(1, 2, 3, 4);
    submit(1, 0, 3);
    assertTrue(comeTo(view -> view.headSize() == 4, 4));
  }

  @Test
  void lateProcessesBeginNoLogUntilTheirOperatorsSaySo() {
    wallClock = OPENS.plusSeconds(1);
    start(1, 2, 3, 4);
    assertAllStayUnready();
    assertFalse(running.get(1).view().started());
    permits.subList(0, 3).forEach(StartPermit::grant);
    assertAllStart();
  }

  @Test
  void aBoardThatRestartsShortOfItsFirstBlockDoesNotSayThatItOrders() {
    start(1, 2, 3, 4);
    assertTrue(comeTo(SequencerCore.View::ready, 1, 2, 3, 4));
    long round = running.get(1).view().round();
    arrives = (_, one) -> !(one instanceof Vote vote && vote.kind() == Vote.Kind.FINALIZE);
    wallClock = OPENS;
    assertTrue(comeTo(view -> view.round() > round + 3, 1, 2, 3, 4));
    stop(1, 2, 3, 4);
    start(1, 2, 3, 4);
    submit(1, 0, 3);
    assertFalse(comeTo(SequencerCore.View::orders, 1));

    arrives = (_, _) -> true;
    permits.forEach(StartPermit::grant);
    assertTrue(comeTo(view -> view.orders() && view.headSize() == 4, 1, 2, 3, 4));
  }

  @Test
  void emptyReplicasShownAnOldPrefixStayUnreadyAcrossRestarts() {
    start(1, 2, 3, 4);
    wallClock = OPENS;
    submit(1, 0, 3);
    assertTrue(comeTo(view -> view.headSize() == 4, 1));
    stop(1);
    submit(2, 3, 6);
    assertTrue(comeTo(view -> view.headSize() == 7, 2));
    stop(2, 3, 4);
    wipe(2, 3, 4);

    start(1, 2, 3, 4);
    assertTrue(comeTo(view -> view.size() == 4, 2, 3, 4));
    stop(2, 3, 4);
    start(2, 3, 4);
    permits.forEach(StartPermit::grant);
    assertAllStayUnready();
  }

  @Test
  void replicasThatAllLostTheEndOfTheLogStayUnreadyUntilOneHasItAgain() {
    start(1, 2, 3, 4);
    wallClock = OPENS;
    submit(1, 0, 3);
    assertTrue(comeTo(view -> view.headSize() == 4, 1, 2, 3, 4));
    Map<Integer, Long> shorter = new HashMap<>();
    disks.forEach((r, disk) -> shorter.put(r, disk.open("chain").size()));
    submit(1, 3, 6);
    assertTrue(comeTo(view -> view.headSize() == 7, 1, 2, 3, 4));
    running.values().forEach(SequencerCore::raiseMark);
    stop(1, 2, 3, 4);
    SimDisk whole = disks.get(4).copy();
    disks.forEach((r, disk) -> disk.open("chain").truncate(shorter.get(r)));
    disks.values().forEach(disk -> disk.open("journal").truncate(0));

    start(1, 2, 3, 4);
    assertAllStayUnready();
    stop(4);
    disks.put(4, whole);
    start(4);
    assertTrue(comeTo(view -> view.headSize() >= 7, 1, 2, 3, 4));
  }

  @Test
  void aBoardOfOneOnACopiedFolderStaysUnready() {
    makeBoard(1);
    start(1);
    wallClock = OPENS;
    submit(1, 0, 3);
    assertTrue(comeTo(view -> view.headSize() == 4, 1));
    stop(1);
    start(1);
    assertTrue(comeTo(SequencerCore.View::ready, 1), "on its own folder");

    stop(1);
    Joining.begin(disks.get(1));
    start(1);
    assertAllStayUnready();
  }

  /** Cuts the power when replica 1 alone has committed the first block. */
  private void cutPowerAsVotingOpens() {
    start(1, 2, 3, 4);
    assertTrue(comeTo(SequencerCore.View::ready, 1, 2, 3, 4));
    arrives =
        (to, message) ->
            to == 1
                || !((message instanceof Vote vote && vote.kind() == Vote.Kind.FINALIZE)
                    || (message instanceof QuorumCertificate one
                        && one.kind() == Vote.Kind.FINALIZE));
    wallClock = OPENS;
    assertTrue(comeTo(SequencerCore.View::started, 1));
    stop(1, 2, 3, 4);
    arrives = (_, _) -> true;
  }

  @Test
  void aPowerCutDuringTheFirstBlockNeedsNoOperator() {
    cutPowerAsVotingOpens();
    start(1, 2, 3, 4);
    submit(1, 0, 1);
    assertTrue(comeTo(view -> view.headSize() == 2, 1, 2, 3, 4));
  }

  @Test
  void aLateStartWorksUntilTheLogHasAnEntry() {
    cutPowerAsVotingOpens();
    wipe(2, 3, 4);
    start(1, 2, 3, 4);
    assertTrue(comeTo(SequencerCore.View::started, 2, 3, 4));
    assertAllStayUnready();
    permits.forEach(StartPermit::grant);
    assertTrue(comeTo(view -> view.headSize() == 2, 1, 2, 3, 4));
  }

  @Test
  void oneCopiedFolderCatchesUpAndAQuorumOfThemStaysUnready() {
    start(1, 2, 3, 4);
    wallClock = OPENS;
    submit(1, 0, 3);
    assertTrue(comeTo(view -> view.headSize() == 4, 1, 2, 3, 4));
    stop(1, 2, 3, 4);
    Joining.begin(disks.get(1));
    start(1, 2, 3);
    assertTrue(comeTo(SequencerCore.View::ready, 1, 2, 3), "even with one more replica down");

    stop(1, 2, 3);
    IntStream.of(1, 2, 3).forEach(r -> Joining.begin(disks.get(r)));
    start(1, 2, 3, 4);
    assertAllStayUnready();
  }

  @Test
  void aBlockThatIsNotCommittedYetAndIsDamagedInEveryJournalIsPiecedTogether() {
    start(1, 2, 3, 4);
    wallClock = OPENS;
    assertAllStart();
    arrives = (_, message) -> !(message instanceof Vote vote && vote.kind() == Vote.Kind.FINALIZE);
    long round = running.get(1).view().round();
    submit(1, 0, 1);
    assertTrue(comeTo(view -> view.round() > round + 3, 1, 2, 3, 4));
    stop(1, 2, 3, 4);
    arrives = (_, _) -> true;
    String leaf = new String(LocalBoard.ballot(0).leafHash(), ISO_8859_1);
    disks.forEach(
        (r, disk) -> {
          Disk.File journal = disk.open("journal");
          byte[] bytes = journal.read(0, (int) journal.size());
          int at = new String(bytes, ISO_8859_1).indexOf(leaf);
          assertTrue(at > 0);
          bytes[at + 7 * r] ^= 4;
          disk.replace("journal", bytes);
        });
    start(1, 2, 3, 4);
    stop(1, 2, 3, 4);

    start(1, 2, 3, 4);
    submit(1, 1, 2);
    Map<Integer, StretchExchange> exchanges = new TreeMap<>();
    running.forEach(
        (r, core) ->
            exchanges.put(
                r,
                new StretchExchange(
                    r,
                    board.committee.members(),
                    core.stretches(),
                    core.mender(),
                    core.sealer(),
                    core::hears)));
    assertTrue(
        runUntil(
            () -> {
              exchanges.forEach(
                  (r, exchange) ->
                      exchange.step(
                          now,
                          false,
                          (to, sent) ->
                              exchanges.get(to).receive(r, StretchMessage.decode(sent), now)));
              return running.values().stream().allMatch(core -> core.view().headSize() == 3);
            }),
        "the board never goes on");
  }
}
