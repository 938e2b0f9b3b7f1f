package org.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.quorate.cli.SmallElection.SITE;
import static org.quorate.cli.SmallElection.assertHolds;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.registrar.store.Database;

/** A running election whose codes are out. Registrar N has {@code secret-N} and {@code codes-N}. */
abstract class DeskFixture {
  @TempDir Path dir;
  SmallElection small;

  /** With an empty list, the five usual members. */
  void open(int registrars, int spares, String list, Object... format) throws Exception {
    small = new SmallElection(dir, settings(registrars, spares));
    if (!list.isEmpty()) {
      Files.writeString(small.members, list);
    }
    for (int k : registrars == 1 ? List.of(1) : List.of(1, 2, 1)) {
      roll(0, k, with(format, "publish", small.members, "--registrar", registrars == 1 ? 0 : k));
    }
    small.signAndStart();
    for (int k = 1; k <= registrars; k++) {
      roll(0, k, with(format, "issue", small.members, SITE, "--out", dir.resolve("codes-" + k)));
    }
    small.startLate();
    small.awaitStatus("Open until");
  }

  String settings(int registrars, int spares) {
    return "registrars = %d\nspare_codes = %d".formatted(registrars, spares);
  }

  @AfterEach
  void stop() throws Exception {
    small.close();
  }

  static Object[] with(Object[] last, Object... first) {
    return Stream.concat(Stream.of(first), Stream.of(last)).toArray();
  }

  Path secret(int registrar) {
    return dir.resolve("secret-" + registrar);
  }

  /** The code that registrar 1 first sent to the member of this row, from 0. */
  String firstCode(int row) throws IOException {
    return SmallElection.codesIn(Files.readString(dir.resolve("codes-1"))).get(row);
  }

  String roll(int status, int registrar, Object... words) {
    return small.command(
        status, with(with(new Object[] {"--secret", secret(registrar)}, words), "roll"));
  }

  void refused(String cause, Object... words) throws IOException {
    List<String> before = linesOf(secret(1));
    assertHolds(cause, roll(1, 1, words));
    assertEquals(before, linesOf(secret(1)));
  }

  /** All that a register says of the roll. A command that changes nothing still claims a term. */
  static List<String> linesOf(Path register) throws IOException {
    try (Database file = new Database(register)) {
      return file
          .list(
              "SELECT line FROM spares UNION ALL SELECT line FROM members UNION ALL SELECT line FROM journal",
              row -> row.getString(1))
          .stream()
          .filter(line -> !line.startsWith("desk\t"))
          .toList();
    }
  }

  Path file(String text) throws IOException {
    return Files.writeString(Files.createTempFile(dir, "list", ".csv"), text);
  }

  /** A sheet of one column, whose first row below the header is hidden. */
  Path filteredWorkbook(String... cells) throws IOException {
    StringBuilder rows = new StringBuilder();
    for (int i = 0; i < cells.length; i++) {
      rows.append(
          "<row r='%d' hidden='%d'><c t='inlineStr'><is><t>%s</t></is></c></row>"
              .formatted(i + 1, i == 1 ? 1 : 0, cells[i]));
    }
    String type = "http://schemas.openxmlformats.org/officeDocument/2006/relationships";
    String link = "<Relationships><Relationship Id='r' Type='%s/%s' Target='%s'/></Relationships>";
    Map<String, String> parts =
        Map.of(
            "_rels/.rels",
            link.formatted(type, "officeDocument", "xl/workbook.xml"),
            "xl/_rels/workbook.xml.rels",
            link.formatted(type, "worksheet", "sheet.xml"),
            "xl/workbook.xml",
            "<workbook xmlns:r='%s'><sheets><sheet name='S' r:id='r'/></sheets></workbook>"
                .formatted(type),
            "xl/sheet.xml",
            "<worksheet><sheetData>" + rows + "</sheetData></worksheet>");
    Path book = dir.resolve("filtered.xlsx");
    try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(book))) {
      for (var part : parts.entrySet()) {
        zip.putNextEntry(new ZipEntry(part.getKey()));
        zip.write(part.getValue().getBytes(UTF_8));
      }
    }
    return book;
  }
}
