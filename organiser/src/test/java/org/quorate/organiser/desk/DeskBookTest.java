package org.quorate.organiser.desk;

import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.organiser.registrar.DeskRefusal;

class DeskBookTest {
  private Instant now = Instant.parse("2030-01-01T00:00:00Z");

  @Test
  void onlyADailyAllowanceComesBack(@TempDir Path dir) throws IOException {
    var daily = DeskBook.Allowance.daily("daily", 1);
    var total = DeskBook.Allowance.inAll("total", 1);
    try (DeskBook book = new DeskBook(Files.createFile(dir.resolve("secret")), () -> now)) {
      spend(book, daily);
      spend(book, total);
      assertThrows(DeskRefusal.class, () -> spend(book, daily));
      now = now.plus(Duration.ofHours(25));
      spend(book, daily);
      assertThrows(DeskRefusal.class, () -> spend(book, total));
    }
  }

  private static void spend(DeskBook book, DeskBook.Allowance allowance) throws IOException {
    book.change("", DeskBook.Act.NEW_CODE, "1", allowance, () -> {});
  }
}
