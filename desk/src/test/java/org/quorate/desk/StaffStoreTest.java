package org.quorate.desk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.PendingFile;
import org.quorate.registrar.DeskRefusal;

class StaffStoreTest {
  private Instant now = Instant.parse("2030-01-01T00:00:00Z");

  @Test
  void onlyADailyAllowanceComesBack(@TempDir Path dir) throws IOException {
    var daily = StaffStore.Allowance.daily("daily", 1);
    var total = StaffStore.Allowance.inAll("total", 1);
    try (StaffStore book = new StaffStore(Files.createFile(dir.resolve("secret")), () -> now)) {
      spend(book, daily);
      spend(book, total);
      assertThrows(DeskRefusal.class, () -> spend(book, daily));
      now = now.plus(Duration.ofHours(25));
      spend(book, daily);
      assertThrows(DeskRefusal.class, () -> spend(book, total));
    }
  }

  @Test
  void aFileOfFormat1KeepsItsStaffAndItsLog(@TempDir Path dir) throws IOException {
    Path secret = dir.resolve("roll.secret");
    PendingFile.replaceSecret(
        StaffStore.beside(secret),
        Files.readAllBytes(Path.of("../testdata/desk-format-1/roll.secret.desk")));
    new StaffStore(secret, () -> now).close();
    try (StaffStore book = new StaffStore(secret, () -> now)) {
      assertEquals(
          List.of(Staff.of("olive", Staff.Role.OFFICER, 7, "1xkx-44bb-9zgy-e68z-9gv4")),
          book.staff());
      assertEquals(
          StaffStore.Act.ADD_STAFF, book.lines("olive", Long.MAX_VALUE, 1).getFirst().act());
    }
  }

  private static void spend(StaffStore book, StaffStore.Allowance allowance) throws IOException {
    book.change("", StaffStore.Act.NEW_CODE, "1", allowance, () -> {});
  }
}
