package org.quorate.organiser.registrar;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.organiser.registrar.OpenRoll.assertHolds;
import static org.quorate.organiser.registrar.OpenRoll.assertRefused;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.organiser.Database;
import org.quorate.protocol.entries.Amendment;

/** M1 stands as a migration leaves a member who was being added again under her own id. */
class SecondCodesTest {
  private static final String FIRST = "M1" + SecondCodes.FIRST_CODE;
  private static final Holder M1 = OpenRoll.id("M1");
  @TempDir Path dir;
  private OpenRoll roll;

  private void addAgain(String email, boolean isLogged) throws IOException {
    roll = new OpenRoll(dir, 1, 6, 2);
    Holder first = roll.member("M1");
    try (Database file = new Database(roll.secret(1))) {
      file.run("DELETE FROM members WHERE place = 1");
      file.run("DELETE FROM terms WHERE rowid = 1");
    }
    Holder again = first.at(Amendment.NONE).withEmail(email);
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
    roll.correct(Holder.named("M1", "", "right@example.net"));
    new Corrector(roll.desk(1), roll.codes(1)).catchUp();
    assertHolds("right@example.net", Files.readString(roll.codes(1)));
  }

  @Test
  void anUnfinishedSecondIsNotRepostedAndCanBeRevoked() throws IOException {
    addAgain("m1@example.org", false);
    assertEquals(0, new RollRecovery(roll.desk(1)).repost(List.of(), null).posted());
    roll.amend(Amender.Action.REVOKE, M1);
    try (Register register = roll.desk(1).open()) {
      assertEquals(Map.of(), register.journal().pending());
    }
    assertTrue(roll.board.canVote(roll.member(FIRST).index()));
    assertHolds(FIRST, roll.desk(1).lookUp("M1"));
  }
}
