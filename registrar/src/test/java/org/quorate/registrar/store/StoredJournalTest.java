package org.quorate.registrar.store;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.registrar.OpenRoll.assertHolds;
import static org.quorate.registrar.OpenRoll.assertRefused;
import static org.quorate.registrar.OpenRoll.id;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.net.Unreachable;
import org.quorate.registrar.CodeState;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.MemoryBoard;
import org.quorate.registrar.OpenRoll;
import org.quorate.registrar.RegisterSession;
import org.quorate.registrar.SharedRegister;
import org.quorate.registrar.changes.Amender;
import org.quorate.registrar.changes.Amender.Action;
import org.quorate.registrar.changes.Corrector;
import org.quorate.registrar.changes.RollRecovery;

/** The register writes through the authorities, whatever fails meanwhile. */
class StoredJournalTest {
  private static final MemberRow M1 = id("M1");
  private static final MemberRow CORRECTED = MemberRow.named("M2", "", "right@example.net");
  private static final String TOO_FEW = "authorities answered";

  @TempDir Path dir;
  private OpenRoll roll;

  @BeforeEach
  void issue() throws IOException {
    roll = new OpenRoll(dir, 1, 6, 60);
  }

  private long lines() throws IOException {
    try (RegisterTables tables = roll.desk(1).turns().connect()) {
      return tables.journalLength();
    }
  }

  private void replaceWith(Path file, MemberRow member) throws IOException {
    new Amender(roll.desk(file), Action.REPLACE, Amender.Permit.NONE, null)
        .run(List.of(member), roll.handed::addAll);
  }

  @Test
  void withoutAThresholdNoChangeIsMadeAndLookupsGoOn() throws IOException {
    roll.amend(Action.REPLACE, id("M3"));
    long before = lines();
    roll.authorities.stop(1);
    roll.authorities.stop(2);
    assertRefused(TOO_FEW, () -> roll.correct(CORRECTED));
    assertRefused(TOO_FEW, () -> roll.amend(Action.REPLACE, M1));
    assertRefused(TOO_FEW, () -> roll.amend(Action.REVOKE, M1));
    try (SharedRegister desk = new SharedRegister(roll.desk(1))) {
      assertRefused(TOO_FEW, () -> desk.replace(roll.member("M1")));
      assertHolds("has not voted", roll.desk(1).lookUp("M2"));
      assertHolds("may lack changes", roll.notes);
      assertEquals(before, lines());
      assertEquals(1, roll.board.amendments());

      roll.authorities.start(1);
      assertTrue(roll.board.canVote(desk.replace(roll.member("M1")).holder().index()));
    }
  }

  /** B1704. */
  @Test
  void lookupsGoOnThoughTheBoardHasNews() throws IOException {
    roll.board.posts = MemoryBoard.Posts.TAKEN_UNANSWERED;
    assertRefused("did not answer", () -> roll.amend(Action.REPLACE, M1));
    roll.board.posts = MemoryBoard.Posts.TAKEN;
    roll.board.vote(roll.member("M2").index());
    roll.stopAuthorities();

    assertEquals(4, roll.desk(1).printWaiting(OutputStream.nullOutputStream()));
    assertHolds("\"M1\" has a new code", roll.notes);
    assertHolds("has voted", roll.desk(1).lookUp("M2"));
    assertHolds("without the authorities", roll.desk(1).lookUp("M1"));
    try (SharedRegister desk = new SharedRegister(roll.desk(1))) {
      desk.refresh();
      assertEquals(Optional.of(CodeState.CHANGING), desk.stateOf(roll.member("M1")));
      roll.startAuthorities();
      desk.refresh();
      assertEquals(Optional.of(CodeState.UNSENT), desk.stateOf(roll.member("M1")));
    }
    roll.amend(Action.REPLACE, M1);
    assertTrue(roll.board.canVote(roll.handed.getFirst().holder().index()));
    assertEquals(1, roll.board.amendments());
  }

  @Test
  void aCodeWaitsIfTheAuthoritiesGoDownDuringThePost() throws IOException {
    roll.board.afterPost = roll::stopAuthorities;
    assertRefused(TOO_FEW, () -> roll.amend(Action.REPLACE, M1));
    assertEquals(List.of(), roll.handed);

    roll.board.afterPost = () -> {};
    roll.startAuthorities();
    roll.amend(Action.REPLACE, M1);
    assertTrue(roll.board.canVote(roll.handed.getFirst().holder().index()));
    assertEquals(1, roll.board.amendments());
  }

  @Test
  @Timeout(60)
  void authoritiesThatHangRefuseAChangeAndHoldUpNoLookup() throws IOException {
    RegisterSession desk =
        RegisterSession.of(
                roll.desk(1).election(),
                roll.secret(1),
                roll.network,
                Duration.ofSeconds(3),
                _ -> {})
            .withClock(() -> roll.now);
    roll.authorities.intercept((_, _) -> new CompletableFuture<>());
    assertRefused(TOO_FEW, () -> new Corrector(desk, null).run(CORRECTED));
    assertHolds("has not voted", desk.lookUp("M2"));
  }

  /** Her machine dies at each request in turn, which is either lost, or stored and unanswered. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherMachineFinishesAChangeThatWasKilledAtAnyStep(boolean isStored) throws IOException {
    Path other = roll.copyOf(1, "other");
    boolean[] killed = {true};
    for (int kill = 0; killed[0]; kill++) {
      AtomicInteger left = new AtomicInteger(kill);
      roll.authorities.intercept(
          (_, deliver) -> {
            int before = left.getAndDecrement();
            if (before > 0) {
              return deliver.get();
            }
            if (isStored && before > -OpenRoll.AUTHORITIES) {
              var _ = deliver.get();
            }
            return CompletableFuture.failedFuture(Unreachable.refusal("killed"));
          });
      try {
        roll.amend(Action.REPLACE, M1);
      } catch (IOException expected) {
        assertHolds(TOO_FEW, expected);
      }
      killed[0] = left.get() < 0;
      roll.authorities.intercept((_, deliver) -> deliver.get());
      roll.restoreBoard();

      replaceWith(other, M1);

      assertEquals(
          List.of(roll.handed.getLast()),
          roll.handed.stream().filter(code -> roll.board.canVote(code.holder().index())).toList(),
          "after a kill at request " + kill);
    }
  }

  @Test
  void aCopyThatIsOvertakenDuringItsPostGivesOutTheSameCodeAtTheNewAddress() throws IOException {
    RegisterSession other = roll.desk(roll.copyOf(1, "other"));
    try (SharedRegister desk = new SharedRegister(roll.desk(1))) {
      roll.board.beforeReceipt = () -> assertDoesNotThrow(() -> other.lookUp("M2"));
      assertTrue(roll.board.canVote(desk.replace(roll.member("M1")).holder().index()));
    }
    roll.board.beforeReceipt =
        () -> assertDoesNotThrow(() -> new Corrector(other, null).run(CORRECTED));
    roll.amend(Action.REPLACE, id("M2"));

    assertEquals(CORRECTED.email(), roll.handed.getFirst().holder().email());
    assertEquals(2, roll.board.amendments());
  }

  @Test
  void aCodeThatHasBeenPrintedStaysGoodThoughAnotherCopyWritesBeforeItIsErased()
      throws IOException {
    Path other = roll.copyOf(1, "other");
    roll.amender(1, Action.REPLACE, Amender.Permit.NONE)
        .run(
            List.of(M1),
            codes -> {
              roll.handed.addAll(codes);
              replaceWith(other, id("M2"));
            });
    assertEquals(2, roll.board.amendments());
    assertHolds("has not voted", roll.desk(other).lookUp("M1"));
  }

  @Test
  @Timeout(110)
  void twoCopiesAtOnceTakeTurns() throws Exception {
    List<Path> files = List.of(roll.secret(1), roll.copyOf(1, "other"));
    Set<Integer> codes = ConcurrentHashMap.newKeySet();
    List<Callable<Boolean>> machines = new ArrayList<>();
    for (Path file : files) {
      machines.add(
          () -> {
            for (int i = 0; i < 6; i++) {
              new Amender(roll.desk(file), Action.ADD, Amender.Permit.NONE, null)
                  .run(
                      List.of(id(file.getFileName() + "-" + i).with(Map.of("Branch", "North"))),
                      fresh -> codes.add(fresh.getFirst().holder().index()));
            }
            return true;
          });
    }
    try (ExecutorService pool = Executors.newCachedThreadPool()) {
      for (Future<Boolean> done : pool.invokeAll(machines)) {
        assertTrue(done.get());
      }
    }
    assertEquals(List.of(12, 12), List.of(codes.size(), roll.board.amendments()));
    assertEquals(OpenRoll.hex(roll.board.entries()), OpenRoll.hex(roll.stored()));
  }

  @Test
  void readersAppendNothing() throws IOException {
    Path other = roll.copyOf(1, "other");
    roll.correct(CORRECTED);
    int records = roll.authorities.records(1, 1).size();
    for (Path file : List.of(other, roll.secret(1), other)) {
      assertHolds(CORRECTED.email(), roll.desk(file).lookUp("M2"));
    }
    assertEquals(records, roll.authorities.records(1, 1).size());
  }

  @Test
  void noAuthorityHoldsAMembersDetailsInTheClear() throws IOException {
    roll.correct(CORRECTED);
    for (byte[] record : roll.authorities.records(1, 1)) {
      assertFalse(new String(record, StandardCharsets.ISO_8859_1).contains("example"));
    }
  }

  @Test
  void aChangeTooLargeForOneTransactionCountsWholeOrNotAtAll() throws IOException {
    Path other = roll.copyOf(1, "other");
    List<MemberRow> renamed = new ArrayList<>();
    for (int i = 1; i <= 6; i++) {
      MemberRow one = roll.member("M" + i);
      renamed.add(
          new MemberRow(
              one.index(),
              one.id(),
              "-".repeat(JournalPart.MAX_TEXT_BYTES / 2),
              one.email(),
              "",
              one.details()));
    }
    try (Register register = roll.desk(1).openToAmend()) {
      AtomicInteger left = new AtomicInteger(2 * OpenRoll.AUTHORITIES);
      roll.authorities.intercept(
          (_, deliver) ->
              left.getAndDecrement() > 0
                  ? deliver.get()
                  : CompletableFuture.failedFuture(Unreachable.refusal("killed")));
      assertRefused(TOO_FEW, () -> register.correct(renamed));
    }
    roll.authorities.intercept((_, deliver) -> deliver.get());
    try (Register register = roll.desk(other).open()) {
      assertEquals("Member 1", register.nameOf("M1"));
      register.correct(renamed);
    }
    assertEquals(renamed.getLast(), roll.member("M6"));
    assertEquals(renamed.getFirst(), roll.member("M1"));
  }

  @Test
  void repostGivesTheJournalBackToEmptiedAuthoritiesWithNoBoard() throws IOException {
    Path old = roll.copyOf(1, "old");
    roll.amend(Action.REPLACE, M1);
    roll.correct(CORRECTED);
    roll.emptyAuthorities();
    assertRefused("roll repost", () -> roll.amend(Action.REVOKE, M1));

    roll.authorities.stop(3);
    assertRefused("--without authority-3", () -> roll.repost(1));
    roll.board.hasQuorum = false;
    assertFalse(new RollRecovery(roll.desk(1)).repost(List.of(), Set.of(3)).boardRuns());

    roll.board.hasQuorum = true;
    assertHolds(CORRECTED.email(), roll.desk(old).lookUp("M2"));
    assertEquals(OpenRoll.hex(roll.board.entries()), OpenRoll.hex(roll.stored()));
  }

  @Test
  void aPartIsReadBackOrRefusedWhateverItsBytes() {
    Random random = new Random(2000);
    List<List<String>> lines = List.of(List.of("sent", "7"), List.of("desk", "", "é"));
    byte[] whole = JournalPart.of(1, lines, 1).getFirst().encode();
    assertEquals(lines, JournalPart.linesIn(JournalPart.of(1, lines, 3)));
    int refused = 0;
    for (int round = 0; round < 2000; round++) {
      byte[] damaged = Arrays.copyOf(whole, 1 + random.nextInt(whole.length));
      damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
      try {
        assertTrue(lines.containsAll(JournalPart.linesIn(List.of(JournalPart.decode(damaged)))));
      } catch (IllegalArgumentException clear) {
        refused++;
      }
    }
    assertTrue(refused > 1000, refused + " were refused");
  }
}
