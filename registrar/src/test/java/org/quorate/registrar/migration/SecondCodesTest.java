package org.quorate.registrar.migration;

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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.protocol.entries.Amendment;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.MemoryBoard;
import org.quorate.registrar.OpenRoll;
import org.quorate.registrar.changes.Amender;
import org.quorate.registrar.changes.Corrector;
import org.quorate.registrar.store.ChangeJournal;
import org.quorate.registrar.store.Database;
import org.quorate.registrar.store.Register;
import org.quorate.registrar.store.RegisterTables;

/** M1 stands as a migration leaves a member who was being added again under her own id. */
class SecondCodesTest {
  private static final String FIRST = "M1" + SecondCodes.FIRST_CODE;
  private static final MemberRow M1 = OpenRoll.id("M1");
  @TempDir Path dir;
  private OpenRoll roll;

  private void addAgain(String email, boolean isLogged) throws IOException {
    roll = new OpenRoll(dir, 1, 6, 2);
    MemberRow first = roll.member("M1");
    try (Database file = new Database(roll.secret(1))) {
      file.run("DELETE FROM members WHERE place = 1");
      file.run("DELETE FROM terms WHERE rowid = 1");
    }
    MemberRow again = first.at(Amendment.NONE).withEmail(email);
    if (isLogged) {
      roll.amend(Amender.Action.ADD, again);
    } else {
      roll.board.posts = MemoryBoard.Posts.LOST;
      assertRefused("did not answer", () -> roll.amend(Amender.Action.ADD, again));
      roll.board.posts = MemoryBoard.Posts.TAKEN;
    }
    try (RegisterTables tables = roll.desk(1).turns().connect()) {
      tables.put(first.withId(FIRST));
      tables.append(ChangeJournal.TWINS, List.of(FIRST, "M1"));
    }
  }

  @Test
  void onceTheSecondIsRevokedHerIdLeadsToHerFirstCode() throws IOException {
    addAgain("m1@example.org", true);
    roll.amend(Amender.Action.REVOKE, M1);
    assertHolds(FIRST, roll.desk(1).lookUp("M1"));
    assertRefused(FIRST, () -> roll.amend(Amender.Action.REVOKE, M1));
    roll.amender(1, Amender.Action.REPLACE, Amender.Permit.NONE).rename(FIRST, M1, _ -> {});
    roll.amend(Amender.Action.REVOKE, M1);
    assertHolds("has no code", roll.desk(1).lookUp("M1"));
  }

  @Test
  void anAddressThatIsGivenUnderHerIdHoldsForHerFirstCodeToo() throws IOException {
    addAgain("newer@example.org", true);
    assertEquals("newer@example.org", roll.member(FIRST).email());
    roll.correct(MemberRow.named("M1", "", "right@example.net"));
    new Corrector(roll.desk(1), roll.codes(1)).catchUp();
    assertHolds("right@example.net", Files.readString(roll.codes(1)));
  }

  @Test
  void aNewcomerWhoGetsHerIdGetsNothingOfHerFirstCode() throws IOException {
    addAgain("m1@example.org", true);
    MemberRow first = roll.member(FIRST);
    roll.amend(Amender.Action.REVOKE, M1);
    List<MemberRow> son =
        List.of(first.at(Amendment.NONE).withId("M1").withEmail("son@example.net"));
    Amender vouching = roll.amender(1, Amender.Action.ADD, Amender.Permit.ANOTHER_PERSON);
    assertRefused(FIRST, () -> vouching.run(son, _ -> {}));
    vouching.run(son, _ -> {});
    roll.correct(MemberRow.named("M1", "", "junior@example.net"));
    assertEquals(first, roll.member(FIRST));
    try (Register register = roll.desk(1).open()) {
      assertEquals(List.of(), SecondCodes.twinsIn(register));
    }
  }

  @Test
  void aNewNameUndoesNoCorrectionOfHerFirstCode() throws IOException {
    addAgain("m1@example.org", true);
    roll.correct(MemberRow.named(FIRST, "", "right@example.net"));
    roll.correct(MemberRow.named("M1", "Married Name", ""));
    assertEquals("right@example.net", roll.member(FIRST).email());
    assertEquals("Married Name", roll.member(FIRST).name());
  }

  @Test
  void bothIdsOfARenamedSecondLeadToHerFirstCode() throws IOException {
    addAgain("m1@example.org", true);
    MemberRow renamed = OpenRoll.id("X1");
    roll.amender(1, Amender.Action.REPLACE, Amender.Permit.NONE).rename("M1", renamed, _ -> {});
    roll.correct(MemberRow.named("X1", "", "right@example.net"));
    assertEquals("right@example.net", roll.member(FIRST).email());
    roll.amend(Amender.Action.REVOKE, renamed);
    assertHolds(FIRST, roll.desk(1).lookUp("M1"));
    assertHolds(FIRST, roll.desk(1).lookUp("X1"));
    assertRefused(FIRST, () -> roll.amend(Amender.Action.REVOKE, renamed));
  }

  @Test
  void anUnfinishedSecondIsNotRepostedAndCanBeRevoked() throws IOException {
    addAgain("m1@example.org", false);
    assertEquals(0, roll.repost(1).posted());
    roll.amend(Amender.Action.REVOKE, M1);
    try (Register register = roll.desk(1).open()) {
      assertEquals(Map.of(), register.journal().pending());
    }
    assertTrue(roll.board.canVote(roll.member(FIRST).index()));
    assertHolds(FIRST, roll.desk(1).lookUp("M1"));
  }

  /** B1705. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void twoRegistrarsChangeHerCodeThoughOnlyOneFileHasRenamedHer(int renamedIn) throws IOException {
    roll = new OpenRoll(dir, 2, 6, 2);
    MemberRow first = roll.member("M1");
    try (RegisterTables tables = roll.desk(renamedIn).turns().connect()) {
      tables.put(first.at(Amendment.NONE));
      tables.put(first.withId(FIRST));
      tables.append(ChangeJournal.TWINS, List.of(FIRST, "M1"));
    }
    assertRefused("Did you mean \"M1\"", () -> roll.desk(3 - renamedIn).lookUp(FIRST));
    for (Amender.Action action : List.of(Amender.Action.REPLACE, Amender.Action.REVOKE)) {
      for (int k : List.of(1, 2, 1)) {
        roll.amender(k, action, Amender.Permit.NONE)
            .run(List.of(k == renamedIn ? OpenRoll.id(FIRST) : M1), roll.handed::addAll);
      }
    }
    assertEquals(2, roll.handed.size());
    assertEquals(2, roll.board.amendments());
    assertFalse(roll.board.canVote(first.index()));
    assertFalse(roll.board.canVote(roll.handed.getFirst().holder().index()));
  }
}
