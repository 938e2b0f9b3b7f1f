package org.quorate.organiser.registrar;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.organiser.registrar.OpenRoll.assertRefused;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.PendingFile;
import org.quorate.client.orders.AmendmentList;
import org.quorate.client.reading.PublicRecord;
import org.quorate.election.ElectionFolder;
import org.quorate.group.SigningKey;
import org.quorate.organiser.registrar.MemoryBoard.Posts;
import org.quorate.protocol.definition.PaperVoting;
import org.quorate.protocol.definition.Term;
import org.quorate.protocol.entries.Amendment;
import org.quorate.tlog.EntryBundle;
import org.quorate.tlog.Merkle;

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
    try (Register register = roll.desk(1).open()) {
      byte[] list = register.signer.sign(register.signer.list(Optional.empty()));
      assertArrayEquals(
          roll.board.entries().toArray(),
          AmendmentList.decode(roll.manifest, election, list).amendments().stream()
              .filter(AmendmentList.Signed::logged)
              .map(one -> one.amendment().encode(List.of(one.signature())))
              .toArray());
    }
  }

  @Test
  void aNewCodeCancelsLettersOnlyIfTheClerkSaysSo() throws IOException {
    OpenRoll roll = withPaper(2);
    try (LiveDesk desk = new LiveDesk(roll.desk(1))) {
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

  /** The board has stopped, and its copy has only the manifest. */
  private AmendmentList export(OpenRoll roll, List<String> replaced, List<String> cancelled)
      throws IOException {
    Path copy = dir.resolve("copy");
    PendingFile.replace(copy.resolve("checkpoint"), roll.board.head);
    PendingFile.replace(
        copy.resolve("tile/0/000.p/1"), Merkle.leaf(roll.manifest.encode()).bytes());
    PendingFile.replace(
        copy.resolve("tile/entries/000.p/1"), EntryBundle.encode(List.of(roll.manifest.encode())));
    roll.board.hasQuorum = false;
    Path out = dir.resolve("list");
    try (PublicRecord record = PublicRecord.folder(copy)) {
      new RollRecovery(roll.desk(1))
          .export(record, new RollRecovery.Recalled(List.of(), replaced, cancelled, null), out);
    }
    return AmendmentList.read(out, roll.manifest, ElectionFolder.open(roll.desk(1).election()));
  }

  private static List<Boolean> cancelsIn(AmendmentList list) {
    return list.amendments().stream().map(one -> one.amendment().cancels()).toList();
  }

  /** B1702. */
  @Test
  void aRememberedReplacementCancelsLettersIfTheLostOneDid() throws IOException {
    OpenRoll roll = withPaper(2);
    List<String> m1 = List.of("M1");
    List<String> m2 = List.of("M2");
    assertEquals(List.of(false, true), cancelsIn(export(roll, m1, m2)));
    assertRefused("does not cancel", () -> export(roll, List.of(), m1));
    assertEquals(List.of(false, true), cancelsIn(export(roll, m1, m2)));
  }

  @Test
  void aRememberedReplacementCancelsLettersInAnEarlierElectionToo() throws IOException {
    OpenRoll roll = withPaper(1);
    AmendmentList list = export(roll, List.of("M1"), List.of("M2"));
    assertEquals(List.of(false, false), cancelsIn(list));
    CancelledLetters letters = listOf(roll, "letters.csv");
    assertEquals(
        List.of(false, true),
        list.amendments().stream()
            .map(one -> letters.cancels(one.amendment().revoke(), one.amendment().activate()))
            .toList());
  }
}
