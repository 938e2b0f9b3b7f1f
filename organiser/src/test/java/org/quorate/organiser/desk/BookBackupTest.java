package org.quorate.organiser.desk;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.organiser.desk.DeskBook.Act;
import org.quorate.organiser.desk.DeskBook.Allowance;
import org.quorate.organiser.desk.DeskBook.Ending;
import org.quorate.organiser.registrar.OpenRoll;
import org.quorate.organiser.registrar.RegisterBackup;

/** B1603 and B1611. */
class BookBackupTest {
  private static final InstantSource CLOCK = InstantSource.fixed(Instant.ofEpochMilli(7));
  @TempDir Path dir;
  private final List<String> told = new ArrayList<>();
  private Path secret;
  private Path copy;
  private BookBackup backup;

  @BeforeEach
  void backUp() throws IOException {
    secret = new OpenRoll(dir, 1, 6, 1).desk(1).turns().path();
    copy = Files.createDirectory(dir.resolve("safe")).resolve("copy");
    RegisterBackup.make(secret, copy, told::add);
    backup = new BookBackup(secret, CLOCK, told::add);
    hire("ann");
  }

  private void hire(String name) throws IOException {
    try (DeskBook book = new DeskBook(secret, CLOCK)) {
      book.add("olga", name, "password", null, null);
    }
    backup.level();
  }

  private static List<List<?>> contents(Path register) throws IOException {
    try (DeskBook book = new DeskBook(register, CLOCK)) {
      return List.of(book.staff(), book.lines("", Long.MAX_VALUE, 100), book.turnout("one"));
    }
  }

  @Test
  void theCopyFollowsRemovalsAndLinesThatEndLater() throws IOException {
    try (DeskBook book = new DeskBook(secret, CLOCK)) {
      long first = book.begin("ann", Act.NEW_CODE, "M1", Allowance.UNLIMITED);
      book.remove("olga", "ann");
      long second = book.begin("olga", Act.REVOKED, "", Allowance.UNLIMITED);
      backup.level();
      book.end(first, Ending.FAILED);
      book.endForEach(second, Ending.DONE, List.of("M2", "M3"));
      book.noteTurnout("one", 5);
    }
    backup.level();
    assertEquals(contents(secret), contents(copy));
    assertEquals(List.of(), told);
  }

  @Test
  void aBookFromASnapshotTakesWhatTheCopyHas() throws IOException {
    Path snapshot = Files.copy(DeskBook.beside(secret), dir.resolve("snapshot"));
    hire("bo");
    var whole = contents(secret);
    Files.copy(snapshot, DeskBook.beside(secret), REPLACE_EXISTING);
    backup.level();
    assertEquals(whole, contents(secret));
  }

  private void remove(String name) throws IOException {
    try (DeskBook book = new DeskBook(secret, CLOCK)) {
      book.remove("olga", name);
    }
    backup.level();
  }

  private List<String> names() throws IOException {
    try (DeskBook book = new DeskBook(secret, CLOCK)) {
      return book.staff().stream().map(Staff::name).toList();
    }
  }

  @Test
  void soItDoesFromABackupThatWasMadeSinceTheSnapshot() throws IOException {
    Path note = Path.of(secret + ".backed-up");
    byte[] noted = Files.readAllBytes(note);
    byte[] snapshot = Files.readAllBytes(DeskBook.beside(secret));
    RegisterBackup.make(secret, dir.resolve("tuesday"), told::add);
    RegisterBackup.make(secret, dir.resolve("wednesday"), told::add);
    remove("ann");
    Files.write(note, noted);
    Files.write(DeskBook.beside(secret), snapshot);
    backup.level();
    assertEquals(List.of(), names());
  }

  @Test
  void logsThatHavePartedAreJoinedOnceThoughAKillComesBetweenTheTwoFiles() throws IOException {
    hire("bo");
    byte[] snapshot = Files.readAllBytes(DeskBook.beside(secret));
    remove("ann");
    hire("bo");
    hire("cy");
    Files.write(DeskBook.beside(secret), snapshot);
    byte[] parted = Files.readAllBytes(DeskBook.beside(copy));
    try (DeskBook book = new DeskBook(secret, () -> Instant.ofEpochMilli(8))) {
      book.remove("olga", "bo");
      long underWay = book.begin("olga", Act.NEW_CODE, "M1", Allowance.UNLIMITED);
      backup.level();
      book.end(underWay, Ending.FAILED);
      assertEquals(Ending.FAILED, book.last(Act.NEW_CODE, "M1").orElseThrow().ending());
    }
    assertEquals(List.of("cy"), names());
    var joined = contents(secret);
    assertEquals(7, joined.get(1).size(), joined.toString());

    Files.write(DeskBook.beside(copy), parted);
    backup.level();
    assertEquals(joined, contents(secret));
    assertEquals(joined, contents(copy));
  }

  @Test
  void aNewBookTakesNoStaffFromACopyThatItFinds() throws IOException {
    var whole = contents(secret);
    Files.delete(DeskBook.beside(secret));
    backup.level();
    assertEquals(List.of(), contents(secret).getFirst());
    Files.copy(dir.resolve("safe/copy.desk.7"), DeskBook.beside(secret), REPLACE_EXISTING);
    assertEquals(whole, contents(secret));
  }

  @Test
  void aDetachedCopyCatchesUpAndOneWithAnotherLogIsKept() throws IOException {
    var earlier = contents(secret);
    Files.move(dir.resolve("safe"), dir.resolve("away"));
    Files.delete(DeskBook.beside(secret));
    hire("bo");
    hire("cy");
    assertTrue(told.size() == 1 && told.getFirst().contains("in no backup"), told.toString());
    Files.move(dir.resolve("away"), dir.resolve("safe"));
    backup.level();
    assertEquals(contents(secret), contents(copy));
    Files.move(dir.resolve("safe/copy.desk.7"), dir.resolve("kept.desk"));
    assertEquals(earlier, contents(dir.resolve("kept")));
  }
}
