package org.quorate.organiser.registrar;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.quorate.organiser.registrar.OpenRoll.assertRefused;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.testing.KnownBug;

/** What the registrar should do, and does not yet. */
class OpenRegistrarBugsTest {
  private static final Holder M1 = OpenRoll.id("M1");

  @TempDir Path dir;

  @Test
  @KnownBug(id = "B918", failsWith = "was interrupted")
  void aMoveThatTheBoardRefusedEndsForBothRegistrars() throws IOException {
    OpenRoll roll = new OpenRoll(dir, 2, 6, 2);
    roll.board.posts = MemoryBoard.Posts.OVER_LIMIT;
    for (int k : List.of(1, 2)) {
      roll.amender(k, Amender.Action.REPLACE, Amender.Permit.MOVE)
          .run(List.of(M1.with(Map.of("Branch", "South"))), roll.handed::addAll);
    }
    assertEquals(1, roll.amend(Amender.Action.REVOKE, M1).requested().size());
  }

  private OpenRoll restoredAfterHerNewCode() throws IOException {
    OpenRoll roll = new OpenRoll(dir, 1, 6, 2);
    byte[] backup = Files.readAllBytes(roll.secret(1));
    roll.amend(Amender.Action.REPLACE, M1);
    Files.write(roll.secret(1), backup);
    return roll;
  }

  @Test
  @KnownBug(id = "B922", failsWith = "REVOKED")
  void anOldCopyDoesNotCallHerTakenOffTheRoll() throws IOException {
    OpenRoll roll = restoredAfterHerNewCode();
    try (LiveDesk desk = new LiveDesk(roll.desk(1))) {
      desk.refresh();
      assertNotEquals(Optional.of(CodeState.REVOKED), desk.stateOf(roll.member("M1")));
    }
  }

  @Test
  @KnownBug(id = "B928", failsWith = "newer copy")
  void anOldCopyCanStillGiveHerACode() throws IOException {
    assertEquals(List.of(), restoredAfterHerNewCode().amend(Amender.Action.REPLACE, M1).refusals());
  }

  @Test
  void aCodeIsErasedOnceItIsMailed() throws IOException {
    OpenRoll roll = new OpenRoll(dir, 1, 6, 2);
    try (LiveDesk desk = new LiveDesk(roll.desk(1))) {
      Amender.NewCode code = desk.replace(roll.member("M1"));
      desk.mailed(code);
      try (Register register = roll.desk(1).open()) {
        assertFalse(register.isUnsent(code.holder().index()), "still in the file");
      }
    }
  }

  @Test
  @KnownBug(id = "B927", failsWith = "nothing was thrown")
  void aNamesakeWithOtherDetailsIsQueried() throws IOException {
    OpenRoll roll = new OpenRoll(dir, 1, 6, 2);
    Holder again =
        Holder.named("N1", "Member 1", "home@example.net").with(Map.of("Branch", "North"));
    assertRefused("M1", () -> roll.amend(Amender.Action.ADD, again));
  }

  @Test
  void aNewAddressKeepsTheStateThatIsHerSection() throws IOException {
    OpenRoll roll = new OpenRoll(dir, 1, 6, 2, "State");
    roll.correct(M1.with(Map.of("Street", "2 Oak St", "Town", "Dayton")));
    assertEquals(List.of("2 Oak St", "Dayton", "North"), roll.member("M1").details().cells());
  }

  @Test
  void aCorrectedLastNameIsHerName() {
    Holder seen =
        Holder.named("M1", "Ada Dale", "").with(Map.of("First name", "Ada", "Last name", "Dale"));
    Holder wanted = seen.with(Map.of("First name", "Ada", "Last name", "Hill"));
    var asked = DeskProposal.change("carl", DeskProposal.Kind.CORRECTION, seen, wanted);
    assertEquals("Ada Hill", asked.requireAppliedTo(seen).name());
  }
}
