package org.quorate.organiser.registrar;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.organiser.registrar.OpenRoll.assertRefused;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.base.testing.KnownBug;

/** What the board gives back to a register that lacks the latest changes. */
class OldCopyTest {
  private static final Holder M1 = OpenRoll.id("M1");
  private OpenRoll roll;
  private byte[] old;

  @BeforeEach
  void issue(@TempDir Path dir) throws IOException {
    roll = new OpenRoll(dir, 1, 6, 3);
    old = Files.readAllBytes(roll.secret(1));
  }

  @Test
  void itFollowsHerCodesAndHerMoveToHerBallot() throws IOException {
    roll.amend(Amender.Action.REPLACE, M1);
    roll.amender(1, Amender.Action.REPLACE, Amender.Permit.MOVE)
        .run(List.of(M1.with(Map.of("Branch", "South"))), roll.handed::addAll);
    Holder latest = roll.member("M1");
    roll.board.vote(latest.index());
    Files.write(roll.secret(1), old);
    try (LiveDesk desk = new LiveDesk(roll.desk(1))) {
      desk.refresh();
      assertEquals(latest, roll.member("M1"));
      assertEquals(Optional.of(CodeState.VOTED), desk.stateOf(latest));
      assertTrue(desk.isOldCopy());
    }
  }

  @Test
  void itMailsHerAnotherCodeOnceHerAddressIsChecked() throws IOException {
    roll.amend(Amender.Action.REPLACE, M1);
    Files.write(roll.secret(1), old);
    try (LiveDesk desk = new LiveDesk(roll.desk(1))) {
      desk.refresh();
      assertRefused("may have corrected her address", () -> desk.replace(roll.member("M1")));
      roll.correct(M1.with(Map.of("Street", "9 Plum Road")));
      assertRefused("may have corrected her address", () -> desk.replace(roll.member("M1")));
      roll.correct(Holder.named("M1", "", "m1@example.org"));
      assertTrue(roll.board.canVote(desk.replace(roll.member("M1")).holder().index()));
      assertFalse(roll.board.canVote(roll.handed.getFirst().holder().index()));
    }
  }

  @Test
  void itDoesNotCallHerTakenOffTheRollIfSheMayHaveBeenAddedAgain() throws IOException {
    roll.amend(Amender.Action.REVOKE, M1);
    roll.amend(Amender.Action.ADD, M1);
    Files.write(roll.secret(1), old);
    try (LiveDesk desk = new LiveDesk(roll.desk(1))) {
      desk.refresh();
      assertEquals(Optional.of(CodeState.UNKNOWN), desk.stateOf(roll.member("M1")));
    }
    assertRefused("old copy", () -> roll.amend(Amender.Action.ADD, M1));
  }

  @Test
  void aNewcomersCodeGoesToNobodyElseThoughTheBoardHasLostHerToo() throws IOException {
    roll.amend(
        Amender.Action.ADD,
        Holder.named("N1", "Nia", "n@example.org").with(Map.of("Branch", "North")));
    int hers = roll.member("N1").index();
    roll.board.loseAmendments();
    Files.write(roll.secret(1), old);
    roll.amend(Amender.Action.REPLACE, M1);
    assertFalse(roll.member("M1").index() == hers, "two members hold one code");
  }

  /** Newcomers get so many of the North's six spares, and then an old copy gives out three. */
  private void assertNoCodeIsShared(Path dir, int lost, int restores) throws IOException {
    roll = new OpenRoll(dir, 1, 6, 6);
    old = Files.readAllBytes(roll.secret(1));
    for (int i = 1; i <= lost; i++) {
      roll.amend(Amender.Action.ADD, OpenRoll.id("N" + i).with(Map.of("Branch", "North")));
    }
    roll.board.beginAgain();
    for (int i = 0; i < restores; i++) {
      roll.board.loseAmendments();
    }
    Files.write(roll.secret(1), old);
    roll.amend(Amender.Action.REPLACE, M1, OpenRoll.id("M2"), OpenRoll.id("M3"));
    assertEquals(
        lost + 3L,
        roll.handed.stream().map(Amender.NewCode::code).distinct().count(),
        "two members hold one code");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void noLostCodeGoesOutAgainWhileAsManySparesAreUnused(int restores, @TempDir Path dir)
      throws IOException {
    assertNoCodeIsShared(dir, 2, restores);
  }

  @Test
  @KnownBug(id = "B1540", failsWith = "two members hold one code")
  void noLostCodeGoesOutAgainThoughTheSparesRunOut(@TempDir Path dir) throws IOException {
    assertNoCodeIsShared(dir, 4, 1);
  }

  @Test
  @KnownBug(id = "B1540", failsWith = "two members hold one code")
  void noLostCodeGoesOutAgainOnABoardThatBeganAgainWithNoRestore(@TempDir Path dir)
      throws IOException {
    assertNoCodeIsShared(dir, 1, 0);
  }
}
