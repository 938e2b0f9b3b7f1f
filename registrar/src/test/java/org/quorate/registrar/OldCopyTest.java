package org.quorate.registrar;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.registrar.OpenRoll.assertHolds;
import static org.quorate.registrar.OpenRoll.assertRefused;
import static org.quorate.registrar.OpenRoll.id;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.protocol.roll.Credential;
import org.quorate.registrar.changes.Amender;
import org.quorate.registrar.changes.Amender.Action;
import org.quorate.registrar.changes.Corrector;
import org.quorate.registrar.search.Likeness;
import org.quorate.registrar.store.Database;
import org.quorate.registrar.store.Register;
import org.quorate.registrar.store.RegisterTables;
import org.quorate.registrar.store.RegisterTurns;

/** Any copy of the register, however old, goes on from where the newest stood. */
class OldCopyTest {
  private static final MemberRow M1 = id("M1");
  private static final MemberRow CORRECTED = MemberRow.named("M2", "", "right@example.net");

  private OpenRoll roll;
  private byte[] old;

  @BeforeEach
  void issue(@TempDir Path dir) throws IOException {
    roll = new OpenRoll(dir, 1, 6, 6);
    old = Files.readAllBytes(roll.secret(1));
  }

  private static MemberRow newcomer(String id) {
    return id(id).with(Map.of("Branch", "North"));
  }

  private void loseHerDisk() throws IOException {
    Files.write(roll.secret(1), old);
  }

  private List<Object> content(Path file) throws IOException {
    try (Register register = roll.desk(file).open()) {
      RegisterTables tables = register.file.tables();
      List<Object> all = new ArrayList<>(List.of(tables.spares(), tables.lines(0, Long.MAX_VALUE)));
      tables.forEachMember(member -> all.add(tables.with(Likeness.idTerm(member.id()))));
      return all;
    }
  }

  private void move(MemberRow member) throws IOException {
    roll.amender(1, Action.REPLACE, Amender.Permit.MOVE)
        .run(List.of(member.with(Map.of("Branch", "South"))), roll.handed::addAll);
  }

  /** B1200. */
  @Test
  void itGetsEveryConfirmedChangeAndErasesEverySentCode() throws IOException {
    Path copy = roll.copyOf(1, "copy");
    for (Database.Work change :
        List.<Database.Work>of(
            () -> roll.correct(CORRECTED),
            () -> roll.amend(Action.ADD, newcomer("N1")),
            () -> roll.amend(Action.REVOKE, id("M3")),
            () -> roll.amend(Action.ADD, id("M3")),
            () -> move(M1),
            () ->
                roll.amender(1, Action.REPLACE, Amender.Permit.NONE)
                    .rename("M1", id("X1"), _ -> {}))) {
      List<Object> before = content(copy);
      change.run();
      assertNotEquals(before, content(copy));
      assertEquals(content(roll.secret(1)), content(copy));
    }
    loseHerDisk();
    assertEquals(content(copy), content(roll.secret(1)));
    String bytes = Files.readString(roll.secret(1), StandardCharsets.ISO_8859_1);
    for (Amender.NewCode code : roll.handed) {
      byte[] secret = Credential.parse(roll.manifest, code.code()).secret();
      assertFalse(bytes.contains(HexFormat.of().formatHex(secret)), "a sent code is in the file");
    }
    assertRefused("is a member already", () -> roll.amend(Action.ADD, newcomer("N1")));
  }

  @Test
  void aRunningDeskWhoseFileIsPutBackMailsTheCorrectedAddress() throws IOException {
    try (SharedRegister desk = new SharedRegister(roll.desk(1))) {
      desk.mailed(desk.replace(roll.member("M2")));
      roll.correct(CORRECTED);
      MemberRow seen = roll.member("M2");
      loseHerDisk();
      assertEquals(CORRECTED.email(), desk.replace(seen).holder().email());
      assertFalse(roll.board.canVote(seen.index()));
      assertFalse(desk.isOldCopy());
    }
  }

  /** B1540. Newcomers get four of the North's six spares, and then the old copy gives out more. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noLostCodeGoesOutAgainThoughTheSparesRunOut(boolean isRestored) throws IOException {
    for (int i = 1; i <= 4; i++) {
      roll.amend(Action.ADD, newcomer("N" + i));
    }
    loseHerDisk();
    if (isRestored) {
      roll.restoreBoard();
    } else {
      roll.board.beginAgain();
    }

    roll.amend(Action.REPLACE, M1, id("M2"));
    assertRefused("no spare codes left", () -> roll.amend(Action.REPLACE, id("M3")));

    assertEquals(isRestored ? 0 : 4, roll.repost(1).posted());
    assertEquals(6, roll.handed.stream().map(Amender.NewCode::code).distinct().count());
    roll.handed.forEach(code -> assertTrue(roll.board.canVote(code.holder().index())));
  }

  /** B1791. */
  @Test
  void aSecondNewCodeOfOneMemberOutlastsTheBoardAndHerFile() throws IOException {
    roll.amend(Action.REPLACE, M1);
    roll.amend(Action.REPLACE, M1);
    loseHerDisk();
    roll.restoreBoard();
    roll.restoreBoard();
    assertEquals(
        List.of(false, true),
        roll.handed.stream().map(code -> roll.board.canVote(code.holder().index())).toList());
  }

  /** B1791. */
  @Test
  void soDoAMoveAndARevocationOnceHerSectionHasNoSpareLeft() throws IOException {
    List<Integer> revoked = List.of(roll.member("M2").index(), roll.member("M5").index());
    for (int i = 0; i < 6; i++) {
      roll.amend(Action.REPLACE, M1);
    }
    move(id("M2"));
    roll.amend(Action.REVOKE, id("M5"));
    loseHerDisk();
    roll.restoreBoard();
    revoked.forEach(code -> assertFalse(roll.board.canVote(code)));
    assertTrue(roll.board.canVote(roll.handed.getLast().holder().index()));
  }

  @Test
  void itBeginsNoSecondJournalThatWouldShutOutTheNewestCopy() throws IOException {
    roll.amend(Action.ADD, newcomer("N1"));
    byte[] newest = Files.readAllBytes(roll.secret(1));
    loseHerDisk();
    roll.emptyAuthorities();
    assertHolds("has not voted", roll.desk(1).lookUp("M1"));
    assertHolds("roll repost", roll.notes);
    assertRefused("roll repost", () -> roll.amend(Action.REPLACE, M1));
    assertRefused("roll repost", () -> roll.correct(CORRECTED));

    Files.write(roll.secret(1), newest);
    roll.repost(1);
    loseHerDisk();
    assertHolds("has not voted", roll.desk(1).lookUp("N1"));
  }

  /** B766: her file and every authority's disk are lost, and the board alone has the changes. */
  @Test
  void ifTheJournalIsLostTooNoSpareGoesOutTwiceAndNobodyIsAddedUnawares() throws IOException {
    roll.amend(Action.REPLACE, M1);
    roll.amend(Action.ADD, newcomer("N1"));
    loseHerDisk();
    roll.emptyAuthorities();
    assertRefused("roll repost", () -> roll.amend(Action.REPLACE, id("M2")));
    roll.repost(1);

    roll.amend(Action.REPLACE, M1);
    assertFalse(roll.board.canVote(roll.handed.getFirst().holder().index()));
    assertRefused("--another-person", () -> roll.amend(Action.ADD, newcomer("N1")));
    roll.amend(Action.REPLACE, id("M2"));

    assertEquals(4, roll.handed.stream().map(Amender.NewCode::code).distinct().count());
    assertEquals(OpenRoll.hex(roll.board.entries()), OpenRoll.hex(roll.stored()));
    try (SharedRegister desk = new SharedRegister(roll.desk(1))) {
      desk.refresh();
      assertTrue(desk.isOldCopy());
      assertEquals(Optional.of(CodeState.NOT_VOTED), desk.stateOf(roll.member("M1")));
    }
  }

  private void loseHerDiskAndTheJournal() throws IOException {
    loseHerDisk();
    roll.emptyAuthorities();
    roll.repost(1);
  }

  /** B2011. */
  @Test
  void aCodeThatOnlyTheBoardKnowsOfCanBeRevoked() throws IOException {
    roll.amend(Action.REPLACE, M1);
    roll.amend(Action.REPLACE, M1);
    loseHerDiskAndTheJournal();

    roll.amend(Action.REVOKE, M1);

    assertFalse(
        roll.board.canVote(roll.handed.getLast().holder().index()), "her new code can still vote");
    assertEquals(OpenRoll.hex(roll.board.entries()), OpenRoll.hex(roll.stored()));
  }

  /** B2011. */
  @Test
  void aLateMemberWhomOnlyTheBoardKnowsOfCanBeNamed() throws IOException {
    roll.amend(Action.ADD, newcomer("N1"));
    roll.amend(Action.REPLACE, id("N1"));
    int hers = roll.handed.getLast().holder().index();
    roll.amend(Action.REPLACE, M1);
    int anothers = roll.handed.getLast().holder().index();
    roll.amend(Action.REVOKE, id("M2"));
    loseHerDiskAndTheJournal();
    assertHolds("where N is " + hers + ".", roll.notes);
    assertFalse(roll.member("M2").hasCode());

    Corrector corrector = new Corrector(roll.desk(1), null);
    for (int wrong : List.of(anothers, roll.handed.getFirst().holder().index(), 0, 1 << 30)) {
      assertRefused("not the present code", () -> corrector.run(newcomer("N1"), wrong));
    }
    assertRefused("has another code", () -> corrector.run(id("M3"), hers));
    assertRefused("is for", () -> corrector.run(id("N1").with(Map.of("Branch", "South")), hers));
    for (int run = 0; run < 2; run++) {
      assertEquals(hers, corrector.run(id("N1"), hers).getFirst().index());
    }

    loseHerDisk();
    roll.amend(Action.REPLACE, id("N1"));
    assertFalse(roll.board.canVote(hers));
    assertTrue(roll.board.canVote(roll.handed.getLast().holder().index()));
    assertEquals("North", roll.member("N1").details().get("Branch"));
    assertEquals(OpenRoll.hex(roll.board.entries()), OpenRoll.hex(roll.stored()));
  }

  @Test
  void untilARepostOnARunningBoardSheGetsNoFurtherChange() throws IOException {
    roll.amend(Action.REPLACE, M1);
    loseHerDisk();
    roll.emptyAuthorities();
    try (RegisterTurns turns = roll.desk(1).turns()) {
      turns.openToRefill(Set.of()).close();
    }
    assertHolds("the journal has lost", roll.amend(Action.REPLACE, M1).refusals());
    assertHolds("`quorate roll repost` finds", roll.notes);
    try (SharedRegister desk = new SharedRegister(roll.desk(1))) {
      desk.refresh();
      assertEquals(Optional.of(CodeState.UNKNOWN), desk.stateOf(roll.member("M1")));
    }
  }
}
