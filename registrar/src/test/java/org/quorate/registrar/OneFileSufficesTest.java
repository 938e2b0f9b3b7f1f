package org.quorate.registrar;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.registrar.OpenRoll.assertRefused;
import static org.quorate.registrar.OpenRoll.id;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.protocol.entries.Amendment;
import org.quorate.registrar.changes.Amender;

/** The journal has all that it takes to put the log's amendments back as they were. */
class OneFileSufficesTest {
  private OpenRoll roll;

  private void both(Amender.Action action, MemberRow member) throws IOException {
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
    both(Amender.Action.ADD, MemberRow.named("N1", "Nia", "").with(Map.of("Branch", "North")));
    List<Amendment> lost = roll.board.entries().stream().map(Amendment::claimed).toList();
    roll.board.loseAmendments();
    Files.write(roll.secret(onBackup), backup);

    assertEquals(0, roll.repost(onBackup).left());

    assertEquals(
        Set.copyOf(lost),
        roll.board.entries().stream().map(Amendment::claimed).collect(Collectors.toSet()));
    both(Amender.Action.REPLACE, id("M1"));
    assertEquals(5, roll.board.amendments());
    assertTrue(roll.board.canVote(roll.handed.getLast().holder().index()));
  }

  private List<String> lose() {
    List<String> log = roll.board.entries().stream().map(HexFormat.of()::formatHex).toList();
    roll.board.loseAmendments();
    return log;
  }

  @Test
  void aListComesBackInTheLogsOrder(@TempDir Path dir) throws IOException {
    roll = new OpenRoll(dir, 1, 600, 300);
    roll.amend(
        Amender.Action.REPLACE,
        IntStream.rangeClosed(1, 600).mapToObj(i -> id("M" + i)).toArray(MemberRow[]::new));
    assertEquals(lose(), OpenRoll.hex(roll.stored()));
  }

  @Test
  void aNewRequestForALostSpareDoesNotPassForTheLostEntry(@TempDir Path dir) throws IOException {
    roll = new OpenRoll(dir, 2, 6, 6);
    byte[] backup = Files.readAllBytes(roll.secret(1));
    both(Amender.Action.ADD, id("N1").with(Map.of("Branch", "North")));
    List<String> lost = lose();
    Files.write(roll.secret(1), backup);
    assertRefused(
        "roll repost",
        () -> roll.amend(Amender.Action.ADD, id("N2").with(Map.of("Branch", "North"))));
    assertEquals(lost, OpenRoll.hex(roll.stored()));
  }

  @Test
  void anEntryThatWasNeverPostedComesAfterAllThatWere(@TempDir Path dir) throws IOException {
    roll = new OpenRoll(dir, 1, 6, 6);
    roll.board.posts = MemoryBoard.Posts.LOST;
    for (String id : List.of("M1", "M2")) {
      assertRefused("did not answer", () -> roll.amend(Amender.Action.REPLACE, id(id)));
    }
    roll.board.posts = MemoryBoard.Posts.TAKEN;
    roll.amend(Amender.Action.ADD, id("N1").with(Map.of("Branch", "North")));
    roll.amend(Amender.Action.REVOKE, id("N1"));
    roll.board.posts = MemoryBoard.Posts.TAKEN_UNANSWERED;
    assertRefused("did not answer", () -> roll.amend(Amender.Action.REPLACE, id("M1")));

    List<String> stored = OpenRoll.hex(roll.stored());
    assertEquals(4, stored.size());
    assertEquals(lose(), stored.subList(0, 3));
  }
}
