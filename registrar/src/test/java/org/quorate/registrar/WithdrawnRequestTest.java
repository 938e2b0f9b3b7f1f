package org.quorate.registrar;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.registrar.OpenRoll.assertHolds;
import static org.quorate.registrar.OpenRoll.assertRefused;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.registrar.changes.Amender;
import org.quorate.registrar.changes.Amender.Action;
import org.quorate.registrar.changes.Amender.Permit;
import org.quorate.registrar.store.Register;

/** With two registrars, a request that is never logged can end. */
class WithdrawnRequestTest {
  private static final MemberRow M1 = OpenRoll.id("M1");
  private static final MemberRow MOVED = M1.with(Map.of("Branch", "South"));
  @TempDir Path dir;
  private OpenRoll roll;

  @BeforeEach
  void issue() throws IOException {
    roll = new OpenRoll(dir, 2, 6, 2);
  }

  private void run(Action action, MemberRow member, int... registrars) throws IOException {
    for (int k : registrars) {
      roll.amender(k, action, Permit.MOVE).run(List.of(member), roll.handed::addAll);
    }
  }

  private void assertBothHalvesOfOneCodeIn(String branch) {
    assertEquals(2, roll.handed.size());
    MemberRow her = roll.handed.getFirst().holder();
    assertEquals(her, roll.handed.getLast().holder());
    assertEquals(branch, her.details().get("Branch"));
    assertTrue(roll.board.canVote(her.index()));
    assertEquals(1, roll.board.amendments());
    assertFalse(roll.notes.toString().contains("lacks"), roll.notes::toString);
  }

  @Test
  void aMoveThatTheBoardRefusedGivesWayToANewCode() throws IOException {
    roll.board.posts = MemoryBoard.Posts.OVER_LIMIT;
    run(Action.REPLACE, MOVED, 1, 2, 1);
    roll.board.posts = MemoryBoard.Posts.TAKEN;
    run(Action.REPLACE, M1, 1, 2, 1);
    assertBothHalvesOfOneCodeIn("North");
  }

  @Test
  void aRefusedMoveGivesWayToARevocationWhoseRefusalNamesTheLimit() throws IOException {
    roll.board.posts = MemoryBoard.Posts.OVER_LIMIT;
    run(Action.REPLACE, MOVED, 1, 2);
    assertEquals(1, roll.amend(Action.REVOKE, M1).requested().size());
    assertHolds(
        "the board lets the registrar take at most",
        roll.amender(2, Action.REVOKE, Permit.NONE).run(List.of(M1), _ -> {}).refusals());
  }

  @Test
  void aRevocationWhosePostWasLostGivesWayToANewCode() throws IOException {
    roll.board.posts = MemoryBoard.Posts.LOST;
    assertRefused("did not answer", () -> run(Action.REVOKE, M1, 1, 2));
    roll.board.posts = MemoryBoard.Posts.TAKEN;
    run(Action.REPLACE, M1, 1, 2, 1);
    assertBothHalvesOfOneCodeIn("North");
  }

  @Test
  void aWithdrawnRequestThatIsSignedAfterAllIsFinished() throws IOException {
    run(Action.REPLACE, MOVED, 1);
    byte[] earlier = Files.readAllBytes(dir.resolve("request"));
    run(Action.REVOKE, M1, 1);
    Files.write(dir.resolve("request"), earlier);
    run(Action.REPLACE, MOVED, 2, 1);
    assertBothHalvesOfOneCodeIn("South");
  }

  @Test
  void aRefusedCommandWithdrawsNothing() throws IOException {
    run(Action.REPLACE, MOVED, 1);
    assertRefused(
        "member already",
        () ->
            roll.amender(1, Action.REPLACE, Permit.NONE).rename("M1", OpenRoll.id("M2"), _ -> {}));
    try (Register register = roll.desk(1).open()) {
      assertTrue(register.isMoving("M1"));
    }
  }

  @Test
  void revokeEndsAMistakenAddition() throws IOException {
    MemberRow late = MemberRow.named("N1", "Nia", "n@example.org").with(Map.of("Branch", "North"));
    run(Action.ADD, late, 1);
    run(Action.REVOKE, OpenRoll.id("N1"), 1);
    run(Action.ADD, late.withId("N2"), 1, 2, 1);
    assertBothHalvesOfOneCodeIn("North");
  }

  @Test
  void aNewIdThatIsGivenOnlyInTheLastStepReachesBothFiles() throws IOException {
    run(Action.REPLACE, M1, 1, 2);
    for (int k : List.of(1, 2, 1)) {
      roll.amender(k, Action.REPLACE, Permit.NONE).rename("M1", OpenRoll.id("X1"), _ -> {});
    }
    assertHolds("has not voted", roll.desk(2).lookUp("X1"));
    assertEquals(roll.desk(1).lookUp("X1"), roll.desk(2).lookUp("X1"));
  }

  @Test
  void aWithdrawnAdditionThatTheSecondHadBegunIsNotPutBackAndEndsInHerFileToo() throws IOException {
    MemberRow late = MemberRow.named("N1", "Nia", "n@example.org").with(Map.of("Branch", "North"));
    roll.board.posts = MemoryBoard.Posts.LOST;
    assertRefused("did not answer", () -> run(Action.ADD, late, 1, 2));
    roll.board.posts = MemoryBoard.Posts.TAKEN;
    Files.delete(dir.resolve("request"));
    run(Action.REVOKE, OpenRoll.id("N1"), 1);
    for (int k : List.of(1, 2)) {
      roll.repost(k);
    }
    assertEquals(0, roll.board.amendments());
    run(Action.REVOKE, OpenRoll.id("N1"), 2);
    try (Register register = roll.desk(2).open()) {
      assertEquals(Map.of(), register.journal().pending());
    }
    assertEquals(List.of(), roll.stored());
  }

  /** B1706. */
  @Test
  void aListThatWithdrawsAnAdditionStillRevokesTheOthers() throws IOException {
    int hers = roll.member("M1").index();
    run(Action.ADD, OpenRoll.id("N1").with(Map.of("Branch", "North")), 1);
    List<MemberRow> list = List.of(OpenRoll.id("N1"), M1);
    Amender first = roll.amender(1, Action.REVOKE, Permit.NONE);
    assertEquals(1, first.run(list, _ -> {}).requested().size());
    assertHolds(
        "\"N1\"", roll.amender(2, Action.REVOKE, Permit.NONE).run(list, _ -> {}).refusals());
    assertFalse(roll.board.canVote(hers));
    assertEquals(List.of(), first.run(list, _ -> {}).refusals());
    assertEquals(1, roll.board.amendments());
  }

  /** B1704. */
  @Test
  void oneThatIsSignedAfterAllStopsNoLookupWhileTheAuthoritiesAreDown() throws IOException {

    run(Action.REPLACE, MOVED, 1);
    byte[] earlier = Files.readAllBytes(dir.resolve("request"));
    run(Action.REVOKE, M1, 1);
    Files.write(dir.resolve("request"), earlier);
    run(Action.REPLACE, MOVED, 2);
    roll.stopAuthorities();
    assertHolds("has not voted", roll.desk(1).lookUp("M2"));
    assertHolds("without the authorities", roll.desk(1).lookUp("M1"));
    roll.startAuthorities();
    run(Action.REPLACE, MOVED, 1);
    assertBothHalvesOfOneCodeIn("South");
  }
}
