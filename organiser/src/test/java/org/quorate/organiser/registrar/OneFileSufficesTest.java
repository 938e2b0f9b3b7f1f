package org.quorate.organiser.registrar;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.organiser.registrar.OpenRoll.id;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.protocol.entries.Amendment;

/** Either of two registrars' files has all that it takes to put their changes back. */
class OneFileSufficesTest {
  private OpenRoll roll;

  private void both(Amender.Action action, Holder member) throws IOException {
    for (int k : List.of(1, 2, 1)) {
      roll.amender(k, action, Amender.Permit.NONE).run(List.of(member), roll.handed::addAll);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void everyKindOfChangeComesBackAndNeitherIsBlocked(int onBackup, @TempDir Path dir)
      throws IOException {
    roll = new OpenRoll(dir, 2, 6, 6);
    byte[] backup = Files.readAllBytes(roll.secret(onBackup));
    both(Amender.Action.REPLACE, id("M1"));
    both(Amender.Action.REPLACE, id("M1"));
    both(Amender.Action.REVOKE, id("M2"));
    both(Amender.Action.ADD, Holder.named("N1", "Nia", "").with(Map.of("Branch", "North")));
    List<Amendment> lost = roll.board.entries().stream().map(Amendment::claimed).toList();
    roll.board.loseAmendments();
    Files.write(roll.secret(onBackup), backup);

    for (int k : List.of(1, 2)) {
      assertEquals(0, new RollRecovery(roll.desk(k)).repost(List.of(), dir.resolve("list")).left());
    }

    assertEquals(lost, roll.board.entries().stream().map(Amendment::claimed).toList());
    both(Amender.Action.REPLACE, id("M1"));
    assertEquals(5, roll.board.amendments());
    assertTrue(roll.board.canVote(roll.handed.getLast().holder().index()));
  }
}
