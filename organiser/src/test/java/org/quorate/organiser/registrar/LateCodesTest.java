package org.quorate.organiser.registrar;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.organiser.registrar.OpenRoll.assertHolds;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.testing.KnownBug;

class LateCodesTest {
  @Test
  void aListStopsAtTheDeadlineAndTheRestKeepTheirCodes(@TempDir Path dir) throws IOException {
    OpenRoll roll = new OpenRoll(dir, 1, 100, 50);
    roll.board.afterPost = () -> roll.now = roll.manifest.definition().closes();
    Holder[] all =
        IntStream.rangeClosed(1, 100).mapToObj(i -> OpenRoll.id("M" + i)).toArray(Holder[]::new);

    Amender.Report report = roll.amend(Amender.Action.REPLACE, all);

    int posted = roll.board.amendments();
    assertTrue(posted <= ChangePoster.POSTS_AT_ONCE, posted + " were posted");
    assertEquals(posted, roll.handed.size());
    assertEquals(100, report.refusals().size());
    assertEquals(
        posted, report.refusals().stream().filter(one -> one.contains("too late")).count());
    assertHolds("has passed", report.refusals().getLast());
    try (Register register = roll.desk(1).open()) {
      assertEquals(Map.of(), register.journal().pending());
      register.forEachMember(member -> assertTrue(roll.board.canVote(member.index())));
    }
  }

  @Test
  @KnownBug(id = "B1542", failsWith = "her old code is revoked, and her new one is too late")
  void aChangeThatIsLoggedAfterTheDeadlineLeavesHerOldCode(@TempDir Path dir) throws IOException {
    OpenRoll roll = new OpenRoll(dir, 1, 6, 2);
    int old = roll.member("M1").index();
    roll.board.afterPost = () -> roll.now = roll.manifest.definition().closes();
    roll.now = roll.manifest.definition().closes().minusSeconds(1);
    roll.amend(Amender.Action.REPLACE, OpenRoll.id("M1"));
    assertTrue(roll.board.canVote(old), "her old code is revoked, and her new one is too late");
  }
}
