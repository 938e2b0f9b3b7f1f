package org.quorate.registrar;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.registrar.OpenRoll.assertHolds;
import static org.quorate.registrar.OpenRoll.assertRefused;
import static org.quorate.registrar.OpenRoll.id;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.quorate.registrar.changes.Amender;
import org.quorate.registrar.store.Register;

/** B1542: a change of code races with the deadline. */
class LateCodesTest {
  @TempDir Path dir;
  private OpenRoll roll;
  private Instant deadline;
  private Instant end;

  private void issue(int members) throws IOException {
    roll = new OpenRoll(dir, 1, members, members / 2);
    deadline = roll.manifest.definition().closes();
    end = deadline.plus(roll.manifest.definition().grace());
    roll.now = deadline.minusSeconds(1);
  }

  @Test
  void aCodeThatWasAskedForInTimeGoesOutInTheGracePeriod() throws IOException {
    issue(6);
    roll.board.afterPost = () -> roll.now = deadline;

    assertEquals(List.of(), roll.amend(Amender.Action.REPLACE, id("M1")).refusals());

    assertTrue(roll.board.canVote(roll.handed.getFirst().holder().index()));
    assertHolds("she must vote at once", roll.notes);
    assertRefused("has passed", () -> roll.amend(Amender.Action.REPLACE, id("M2")));
    assertEquals(1, roll.board.amendments());
  }

  @ParameterizedTest
  @EnumSource(names = {"LOST", "TAKEN_UNANSWERED"})
  void anInterruptedChangeIsFinishedInTheGracePeriod(MemoryBoard.Posts how) throws IOException {
    issue(6);
    roll.now = deadline.minusSeconds(120);
    roll.board.posts = how;
    assertRefused("did not answer", () -> roll.amend(Amender.Action.REPLACE, id("M1")));
    roll.board.posts = MemoryBoard.Posts.TAKEN;
    roll.now = end.minusSeconds(1);

    roll.amend(Amender.Action.REPLACE, id("M1"));

    assertTrue(roll.board.canVote(roll.handed.getFirst().holder().index()));
  }

  @Test
  void ifVotingEndsFirstEveryCommandSaysThatSheWasLeftWithNoCode() throws IOException {
    issue(6);
    roll.board.afterPost = () -> roll.now = end;
    String said = "was left with no code";

    assertHolds(said, roll.amend(Amender.Action.REPLACE, id("M1")).refusals());
    assertHolds(said, roll.amend(Amender.Action.REPLACE, id("M1")).refusals());
    assertHolds(said, roll.amend(Amender.Action.ADD, id("M1")).refusals());
    assertHolds(said, roll.desk(1).lookUp("M1"));
    roll.notes.clear();
    roll.desk(1).printWaiting(OutputStream.nullOutputStream());
    assertHolds(said, roll.notes);
    try (SharedRegister desk = new SharedRegister(roll.desk(1))) {
      desk.refresh();
      assertEquals(Optional.of(CodeState.UNSENT_TOO_LATE), desk.stateOf(roll.member("M1")));
      assertRefused("TOO_LATE", () -> desk.replace(roll.member("M1")));
    }
    assertEquals(List.of(), roll.handed);
  }

  @Test
  void aListThatPassesTheDeadlineLeavesNobodyWithoutACode() throws IOException {
    issue(100);
    roll.board.afterPost = () -> roll.now = deadline;
    MemberRow[] all =
        IntStream.rangeClosed(1, 100).mapToObj(i -> id("M" + i)).toArray(MemberRow[]::new);

    assertEquals(List.of(), roll.amend(Amender.Action.REPLACE, all).refusals());

    assertEquals(100, roll.handed.size());
    roll.handed.forEach(code -> assertTrue(roll.board.canVote(code.holder().index())));
  }

  @Test
  void aListStopsWhenVotingEndsAndTheRestKeepTheirCodes() throws IOException {
    issue(600);
    roll.board.afterPost = () -> roll.now = end;
    MemberRow[] all =
        IntStream.rangeClosed(1, 600).mapToObj(i -> id("M" + i)).toArray(MemberRow[]::new);

    Amender.Report report = roll.amend(Amender.Action.REPLACE, all);

    int posted = roll.board.amendments();
    assertTrue(posted > 0 && posted <= 32, posted + " were posted");
    assertEquals(
        Map.of(true, (long) posted, false, 600L - posted),
        report.refusals().stream()
            .collect(
                Collectors.partitioningBy(
                    one -> one.contains("left with no code"), Collectors.counting())));
    assertHolds("keeps any that she has", report.refusals().getFirst());
    try (Register register = roll.desk(1).open()) {
      assertEquals(Map.of(), register.journal().pending());
      register.forEachMember(member -> assertTrue(roll.board.canVote(member.index())));
    }
  }
}
