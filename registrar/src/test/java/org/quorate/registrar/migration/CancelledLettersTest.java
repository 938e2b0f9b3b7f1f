package org.quorate.registrar.migration;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.registrar.OpenRoll.assertRefused;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.election.ElectionFolder;
import org.quorate.group.SigningKey;
import org.quorate.protocol.definition.PaperVoting;
import org.quorate.protocol.definition.Term;
import org.quorate.protocol.entries.Amendment;
import org.quorate.registrar.MemoryBoard.Posts;
import org.quorate.registrar.OpenRoll;
import org.quorate.registrar.SharedRegister;
import org.quorate.registrar.changes.Amender;

/** B1047. */
class CancelledLettersTest {
  @TempDir Path dir;

  private OpenRoll withPaper(int version) throws IOException {
    PaperVoting paper = new PaperVoting(SigningKey.generate().verifyingKey(), 2, version);
    return new OpenRoll(dir, 1, 6, 4, "Branch", draft -> draft.with(Term.PAPER_VOTING, paper));
  }

  private static void replace(OpenRoll roll, String id, boolean cancels) throws IOException {
    var _ =
        roll.amender(1, Amender.Action.REPLACE, Amender.Permit.NONE.cancellingIf(cancels))
            .run(List.of(OpenRoll.id(id)), roll.handed::addAll);
  }

  private static void interrupt(OpenRoll roll, Posts how, String id, boolean cancels) {
    roll.board.posts = how;
    assertThrows(IOException.class, () -> replace(roll, id, cancels));
    roll.board.posts = Posts.TAKEN;
  }

  /** The register must have the same, since a restore posts its changes again. */
  private static void assertLogCancels(OpenRoll roll, Boolean... each) throws IOException {
    ElectionFolder election = ElectionFolder.open(roll.desk(1).election());
    List<Amendment> logged =
        roll.board.entries().stream()
            .map(entry -> Amendment.decode(roll.manifest, election, entry))
            .toList();
    assertEquals(List.of(each), logged.stream().map(Amendment::cancels).toList());
    assertEquals(
        OpenRoll.hex(roll.board.entries()), OpenRoll.hex(roll.stored()).subList(0, each.length));
  }

  @Test
  void aNewCodeCancelsLettersOnlyIfTheClerkSaysSo() throws IOException {
    OpenRoll roll = withPaper(2);
    try (SharedRegister desk = new SharedRegister(roll.desk(1))) {
      desk.mailed(desk.replace(roll.member("M1"), true));
      desk.mailed(desk.replace(roll.member("M1")));
    }
    assertLogCancels(roll, true, false);
  }

  @Test
  void anInterruptedChangeNeitherLosesACancellationNorStandsInForOne() throws IOException {
    OpenRoll roll = withPaper(2);
    interrupt(roll, Posts.LOST, "M1", true);
    replace(roll, "M1", false);
    interrupt(roll, Posts.TAKEN_UNANSWERED, "M2", false);
    replace(roll, "M2", true);
    interrupt(roll, Posts.TAKEN_UNANSWERED, "M4", true);
    replace(roll, "M4", true);
    interrupt(roll, Posts.LOST, "M5", false);
    assertRefused("does not cancel", () -> replace(roll, "M5", true));
    assertLogCancels(roll, true, false, true, true);
  }

  private CancelledLetters listOf(OpenRoll roll, String name) throws IOException {
    CancelledLetters.write(roll.desk(1), dir.resolve(name));
    return CancelledLetters.read(roll.manifest, dir.resolve(name));
  }

  /** B1602. */
  @Test
  void aNewCodeCancelsLettersInAnEarlierElectionToo() throws IOException {
    OpenRoll roll = withPaper(1);
    int first = roll.member("M1").index();
    interrupt(roll, Posts.LOST, "M1", true);
    CancelledLetters early = listOf(roll, "early.csv");
    replace(roll, "M1", false);
    int second = roll.member("M1").index();
    replace(roll, "M1", false);
    int third = roll.member("M1").index();
    assertLogCancels(roll, false, false);

    CancelledLetters late = listOf(roll, "late.csv");
    assertEquals(
        List.of(true, true, false),
        List.of(
            early.cancels(first, second),
            late.cancels(first, second),
            late.cancels(second, third)));
    assertRefused("roll cancelled", () -> early.cancels(second, third));
    assertRefused("roll cancelled", () -> CancelledLetters.NOT_GIVEN.cancels(first, second));
  }

  @Test
  void aDamagedListNeverKeepsACancelledLetter() throws IOException {
    OpenRoll roll = withPaper(1);
    int first = roll.member("M1").index();
    replace(roll, "M1", true);
    int second = roll.member("M1").index();
    Path file = dir.resolve("list.csv");
    CancelledLetters.write(roll.desk(1), file);
    byte[] whole = Files.readAllBytes(file);
    Random random = new Random(1602);
    int refused = 0;
    for (int round = 0; round < 500; round++) {
      byte[] damaged = Arrays.copyOf(whole, whole.length - random.nextInt(4));
      damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
      try {
        assertTrue(
            CancelledLetters.read(roll.manifest, Files.write(file, damaged))
                .cancels(first, second));
      } catch (IllegalArgumentException clear) {
        refused++;
      }
    }
    assertTrue(refused > 300, refused + " were refused");
  }

  /** B1702. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aCancellationOutlastsTheBoardAndHerFile(int version) throws IOException {
    OpenRoll roll = withPaper(version);
    byte[] old = Files.readAllBytes(roll.secret(1));
    replace(roll, "M1", false);
    replace(roll, "M2", true);
    Files.write(roll.secret(1), old);
    roll.restoreBoard();
    assertLogCancels(roll, false, version == 2);
    if (version == 1) {
      CancelledLetters letters = listOf(roll, "letters.csv");
      assertEquals(
          List.of(false, true),
          roll.board.entries().stream()
              .map(Amendment::claimed)
              .map(one -> letters.cancels(one.revoke(), one.activate()))
              .toList());
    }
  }
}
