package org.quorate.registrar;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.protocol.entries.Amendment;
import org.quorate.registrar.changes.Amender;
import org.quorate.registrar.store.ChangeJournal;
import org.quorate.registrar.store.Database;
import org.quorate.registrar.store.Register;
import org.quorate.registrar.store.RegisterBuilder;
import org.quorate.registrar.store.RegisterTables;

/** A register knows each of its members, and each once. */
class EveryMemberFoundTest {
  @TempDir Path dir;

  @Test
  void aRollOfSeveralBatchesFindsEachByIdNameAndAddress() throws IOException {
    int members = 2 * RegisterBuilder.MEMBERS_AT_ONCE + 2;
    OpenRoll roll = new OpenRoll(dir, 1, members, 500);
    try (Register register = roll.desk(1).open()) {
      for (int i = 1; i <= members; i++) {
        List<MemberRow> her = register.find("M" + i).stream().toList();
        assertEquals(1, her.size(), "M" + i);
        assertEquals(her, register.search("m" + i + "@example.org", 2).members());
        assertEquals(her, register.search("Member " + i, 2).members());
      }
    }
  }

  @Test
  void anIdIsTakenWhateverTheIndexSays() throws IOException {
    OpenRoll roll = new OpenRoll(dir, 1, 6, 2);
    try (Database file = new Database(roll.secret(1))) {
      file.run("DELETE FROM terms WHERE rowid = 1");
      OpenRoll.assertRefused(
          "UNIQUE",
          () -> file.run("INSERT INTO members SELECT 99, id, line, crc FROM members LIMIT 1"));
    }
    OpenRoll.assertRefused(
        "a member already", () -> roll.amend(Amender.Action.ADD, OpenRoll.id("M1")));
  }

  @Test
  void aSecondThreadIsTurnedAwayFromAConnection() throws IOException {
    try (Database file = new Database(Files.createFile(dir.resolve("file")))) {
      FutureTask<Long> second = new FutureTask<>(() -> file.number("SELECT 2"));
      file.each(
          "SELECT 1",
          _ -> {
            Thread.startVirtualThread(second);
            OpenRoll.assertRefused("two threads", () -> second.get(1, TimeUnit.MINUTES));
            return false;
          });
    }
  }

  @Test
  void aDamagedKeyOrSpareStopsACommandBeforeItPosts() throws IOException {
    OpenRoll roll = new OpenRoll(dir, 1, 6, 2);
    try (Database file = new Database(roll.secret(1))) {
      file.run("UPDATE members SET id = x'00' WHERE place = 1");
      OpenRoll.assertRefused("damaged", () -> roll.amend(Amender.Action.ADD, OpenRoll.id("M1")));
      file.run("UPDATE spares SET line = substr(line, 2)");
      OpenRoll.assertRefused(
          "damaged", () -> roll.amend(Amender.Action.REPLACE, OpenRoll.id("M2")));
    }
    assertEquals(0, roll.board.amendments());
  }

  @Test
  void anAdditionThatAMigrationFoundToBeATwinIsNotFinished() throws IOException {
    OpenRoll roll = new OpenRoll(dir, 1, 6, 2);
    MemberRow again = roll.member("M1").at(Amendment.NONE).withId("N1");
    try (Register register = roll.desk(1).open()) {
      register.begin(List.of(new Register.Change(again, 6)));
    }
    try (RegisterTables tables = roll.desk(1).turns().connect()) {
      tables.append(ChangeJournal.TWINS, List.of("M1", "N1"));
    }
    OpenRoll.assertRefused("two codes", () -> roll.correct(again.withEmail("new@example.net")));
    OpenRoll.assertRefused("two codes", () -> roll.amend(Amender.Action.ADD, again));
    assertEquals(0, roll.board.amendments());
  }
}
