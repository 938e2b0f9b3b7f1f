package org.quorate.registrar;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.quorate.registrar.OpenRoll.assertHolds;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.LockFile;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.registrar.changes.Amender;
import org.quorate.registrar.store.Register;
import org.quorate.registrar.store.RegisterLock;

/** Others can use the register while a command prints, or waits for the board. */
class SharedRegisterTest {
  private static final MemberRow M1 = OpenRoll.id("M1");
  private OpenRoll roll;
  private int corrections;

  @BeforeEach
  void issue(@TempDir Path dir) throws IOException {
    roll = new OpenRoll(dir, 1, 6, 2);
  }

  private void correctMeanwhile() {
    assertDoesNotThrow(
        () -> {
          LockFile.take(RegisterLock.FILE.beside(roll.secret(1)), "the register is locked").close();
          roll.correct(MemberRow.named("M1", "", "new" + ++corrections + "@example.org"));
        });
  }

  @Test
  void theListOfThoseWaitingIsPrintedOutsideATurn() throws IOException {
    ByteArrayOutputStream pager =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int from, int length) {
            correctMeanwhile();
            super.write(bytes, from, length);
          }
        };
    assertEquals(6, roll.desk(1).printWaiting(pager));
    assertHolds("m6@example.org", pager.toString(UTF_8));
  }

  @Test
  void soAreCodesAndNotes() throws IOException {
    RegisterSession desk =
        RegisterSession.of(
                roll.desk(1).election(),
                roll.secret(1),
                roll.network,
                Duration.ofMinutes(1),
                _ -> correctMeanwhile())
            .withClock(() -> roll.now);
    new Amender(desk, Amender.Action.REPLACE, Amender.Permit.NONE, null)
        .run(List.of(MemberRow.named("M2", "A New Name", "")), _ -> correctMeanwhile());
    assertEquals(2, corrections);
  }

  @Test
  void aCorrectionDuringAWaitForTheBoardHoldsAndGetsTheCode() throws IOException {
    roll.board.afterStates.set(this::correctMeanwhile);
    roll.board.afterPost = this::correctMeanwhile;
    roll.amend(Amender.Action.REPLACE, M1);
    assertEquals("new2@example.org", roll.handed.getFirst().holder().email());
    assertEquals(roll.handed.getFirst().holder(), roll.member("M1"));
  }

  @Test
  void aChangeThatAReaderSawLoggedFirstIsRecordedOnce() throws IOException {
    roll.board.beforeReceipt = () -> assertDoesNotThrow(() -> roll.desk(1).lookUp("M2"));
    roll.amend(Amender.Action.REPLACE, M1);
    assertEquals(1, roll.handed.size());
    try (Register register = roll.desk(1).open()) {
      assertEquals(1, register.journal().logged().size());
    }
  }

  @Test
  void aChangeThatIsNewerThanTheBoardsAnswerIsNotCalledLost() throws IOException {
    roll.board.afterStates.set(
        () -> {
          CredentialStates before =
              new CredentialStates(false, new BitSet(), new BitSet(), new BitSet());
          assertDoesNotThrow(() -> roll.amend(Amender.Action.REPLACE, M1));
          roll.board.shown = before;
        });
    assertHolds("has not voted", roll.desk(1).lookUp("M1"));
    assertEquals(List.of(), roll.notes);
  }

  @Test
  void norIsOneThatIsMadeWhileAnEarlierOneIsLookedUp() throws IOException {
    roll.board.posts = MemoryBoard.Posts.TAKEN_UNANSWERED;
    OpenRoll.assertRefused(
        "did not answer", () -> roll.amend(Amender.Action.REPLACE, OpenRoll.id("M2")));
    roll.board.posts = MemoryBoard.Posts.TAKEN;
    roll.board.afterEntry.set(
        () -> assertDoesNotThrow(() -> roll.amend(Amender.Action.REPLACE, M1)));
    assertHolds("has not voted", roll.desk(1).lookUp("M1"));
    assertEquals(2, roll.board.amendments());
    assertEquals(List.of(), roll.notes);
  }
}
