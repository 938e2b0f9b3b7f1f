package org.quorate.memberlist;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.election.Progress;
import org.quorate.protocol.definition.ListColumns;

/** Workbooks as spreadsheets and other programs write them, made here part by part. */
class WorkbookListTest {
  private static final String MAIN =
      " xmlns='http://schemas.openxmlformats.org/spreadsheetml/2006/main'";
  private static final String TYPES =
      "http://schemas.openxmlformats.org/officeDocument/2006/relationships";
  private static final String HEADER = row("Member No", "Name", "Email");
  private static final String TWO = HEADER + row("1001", "Al", "") + row("1002", "Bo", "");

  @TempDir Path dir;
  private final Map<String, String> parts = new LinkedHashMap<>();
  private final StringBuilder sheets = new StringBuilder();
  private final StringBuilder links = new StringBuilder();

  private final StringBuilder types = new StringBuilder(override("workbook", "sheet.main"));

  private static String override(String name, String type) {
    return "<Override PartName='/xl/%s.xml' ContentType='application/vnd.openxmlformats-officedocument.spreadsheetml.%s+xml'/>"
        .formatted(name, type);
  }

  /** A cell is its text, or its XML. */
  private static String row(String... cells) {
    StringBuilder row = new StringBuilder("<row>");
    for (String cell : cells) {
      row.append(cell.startsWith("<") ? cell : "<c t='inlineStr'><is><t>" + cell + "</t></is></c>");
    }
    return row + "</row>";
  }

  private void part(String type, String name, String xml) {
    parts.put("xl/" + name + ".xml", xml);
    types.append(override(name, type));
    links.append(
        "<Relationship Id='%s' Type='%s/%s' Target='/xl/%1$s.xml'/>".formatted(name, TYPES, type));
  }

  private void sheet(String name, String state, String rows) {
    int[] line = {0};
    String numbered =
        Pattern.compile("<row>").matcher(rows).replaceAll(_ -> "<row r='" + ++line[0] + "'>");
    part(
        "worksheet",
        name,
        "<worksheet%s><sheetData>%s</sheetData></worksheet>".formatted(MAIN, numbered));
    sheets.append("<sheet name='%s' state='%s' r:id='%1$s'/>".formatted(name, state));
  }

  private void format(String code) {
    part(
        "styles",
        "styles",
        """
        <styleSheet%s><numFmts><numFmt numFmtId='164' formatCode='%s'/></numFmts>
        <cellStyleXfs><xf numFmtId='14'/></cellStyleXfs>
        <cellXfs><xf numFmtId='0'><alignment/></xf><xf numFmtId='164'/></cellXfs></styleSheet>"""
            .formatted(MAIN, code.replace("<", "&lt;")));
  }

  private MemberList list(String sheet, String idHeading) throws IOException {
    parts.put(
        "_rels/.rels",
        "<Relationships><Relationship Id='w' Type='%s/officeDocument' Target='xl/workbook.xml'/></Relationships>"
            .formatted(TYPES));
    parts.put("xl/_rels/workbook.xml.rels", "<Relationships>" + links + "</Relationships>");
    parts.put(
        "xl/workbook.xml",
        "<workbook%s xmlns:r='%s'><sheets>%s</sheets></workbook>".formatted(MAIN, TYPES, sheets));
    parts.put("[Content_Types].xml", "<Types>" + types + "</Types>");
    Path file = dir.resolve("members.xlsx");
    try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(file))) {
      for (Map.Entry<String, String> part : parts.entrySet()) {
        zip.putNextEntry(new ZipEntry(part.getKey()));
        zip.write(part.getValue().getBytes(UTF_8));
      }
    }
    return new MemberList(file, UTF_8, idHeading, "", sheet, Set.of());
  }

  private List<String> rows() throws IOException {
    List<String> rows = new ArrayList<>();
    list("", "").forEach("", Progress.NONE, m -> rows.add(String.join("|", m.cells.texts())));
    return rows;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"<c><f>A2+1</f></c>", "<c><f>A2+1</f><v/></c>", "<c t='str'><f>X</f></c>"})
  void aFormulaWithNoStoredResultIsRefusedByItsRow(String cell) throws IOException {
    sheet("Members", "visible", TWO + row(cell, cell) + row("1004", cell));
    assertRefused("line 4: \"#FORMULA!\" has a formula with no stored result", list("", ""));
    assertRefused("line 5: \"1004\" has a formula", list("", ""));
  }

  @Test
  void rowsOfFormulasThatGaveEmptyTextArePointedOut() throws IOException {
    String empty = "<c t='str'><f>X</f><v/></c>";
    sheet("Members", "visible", TWO + row("1003", "Cy", empty) + row(empty, empty) + row(empty));
    MemberList.Checked checked = list("", "").check(Progress.NONE);
    assertEquals(3, checked.members());
    assertTrue(
        checked.warnings().getFirst().startsWith("lines 5, 6: "), checked.warnings()::toString);
  }

  private static void assertRefused(String cause, MemberList list) {
    String message =
        assertThrows(IllegalArgumentException.class, () -> list.check(Progress.NONE)).getMessage();
    assertTrue(message.contains(cause), message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          00000                             | 41           | 00041
          00                                | 4100         | 4100
          "M-"0000                          | 42           | M-0042
          \\M\\-0000                        | 43           | M-0043
          000\\-000                         | 44           | 000-044
          000-000                           | 12345678     | 12345-678
          00000;@                           | 46           | 00046
          '00000_ '                         | 47           | 00047
          0000\\ 0000                       | 48           | 0000 0048
          0000"/A;"                         | 49           | 0049/A;
          [Blue][$-409]000\\.000            | 5.0E1        | 000.050
          #0000                             | 0            | 0000
          0000.00                           | 41.1         | 0041.10
          0000                              | 41.5         | 41.5
          #.0#                              | 100          | 100.0
          '#,##0'                           | 1001         | 1001
          "M"General                        | 7            | M7
          @                                 | 7            | 7
          ;;;                               | 7            | 7
          [<=9999]0000;000\\-0000           | 41           | 0041
          [<=9999]0000;000\\-0000           | 120041       | 012-0041
          "day "000                         | 5            | day 005
          dd/mm/yyyy;@                      | 43891.5      | 2020-03-01
          0.00E+00                          | 123456789012 | 123456789012
          """)
  void aNumberReadsAsItsFormatShowsIt(String code, String stored, String shown) throws IOException {
    format(code);
    sheet("Members", "visible", HEADER + row("<c s='1'><v>" + stored + "</v></c>"));
    assertEquals(List.of(shown), rows());
  }

  private String weights(String code, String stored) throws IOException {
    format(code);
    sheet(
        "Members",
        "visible",
        row("Member No", "Votes") + row("1001", "<c s='1'><v>" + stored + "</v></c>"));
    return Census.tables(list("", ""), new ListColumns("", "Votes"), Progress.NONE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"_-* #,##0_- | 0.5", "0_) | 1.4", "0.00 | 2.999", "0.0 | 1.04"})
  void noFormatMakesAFractionAWeight(String code, String stored) {
    var refusal = assertThrows(IllegalArgumentException.class, () -> weights(code, stored));
    assertTrue(refusal.getMessage().contains("weight \"" + stored), refusal::getMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0\" votes\"", "0,\"000\"", "0\\.00", "0.000", "[$£-809]#,##0"})
  void aWeightIsItsCellsValue(String code) throws IOException {
    String tables = weights(code, "1200");
    assertTrue(tables.contains("{ 1200 = 1 }"), tables);
  }

  @Test
  void everyKindOfCellIsReadWithOrWithoutStyles() throws IOException {
    part(
        "sharedStrings",
        "strings",
        "<sst><si><r><t>Zo</t></r><r><rPr><b/></rPr><t>ë_x005F_x0041_</t></r><rPh><t>ゾ</t></rPh></si></sst>");
    sheet(
        "Members",
        "visible",
        HEADER
            + row("<c><f>1+1</f><v>2</v></c>", "<c t='s'><v>0</v></c>", "z@example.org_x000D_")
            + row("3_x000D_", "<c t='d'><v>2020-03-01T00:00:00</v></c>", "<c t='b'><v>1</v></c>")
            + row("<c t='e'><v>#N/A</v></c>", "<c r='C4' t='str'><v>a_x000a_b</v></c>"));
    List<String> expected =
        List.of("2|Zoë_x0041_|z@example.org", "3|2020-03-01|TRUE", "#N/A||a\nb");
    assertEquals(expected, rows());
    format("0");
    assertEquals(expected, rows());
  }

  @ParameterizedTest
  @ValueSource(strings = {"hidden", "veryHidden"})
  void aHiddenSheetIsReadOnlyByName(String state) throws IOException {
    format("0");
    sheet("Now", "visible", row("Card", "Name") + row("7", "Cy"));
    sheet("Export", state, TWO);
    assertRefused("--id-column", list("", ""));
    assertEquals(1, list("", "Card").check(Progress.NONE).members());
    assertEquals(2, list("export", "").check(Progress.NONE).members());
  }

  @ParameterizedTest
  @CsvSource({
    "visible, 1003, Cy, ''",
    "hidden, 1003, Cy, ''",
    "visible, M-1003, '', ''",
    "visible, '', 1003, c@example.org"
  })
  void aListThatGoesOnInAnotherSheetIsRefused(String state, String a, String b, String c)
      throws IOException {
    format("0");
    sheet("First", "visible", TWO);
    sheet("Second", state, row(a, b, c));
    assertRefused("--sheet", list("", ""));
    assertEquals(2, list("First", "").check(Progress.NONE).members());
  }

  @ParameterizedTest
  @ValueSource(ints = {65_536, 1_048_576})
  void aListThatEndsOnASheetsLastRowIsRefused(int last) throws IOException {
    format("0");
    sheet("Members", "visible", TWO + row("1003", "Cy").replace("<row", "<row r='" + last + "'"));
    assertRefused("may have been cut", list("", ""));
  }

  @Test
  void soIsACsvFileThatWasSavedFromOne() throws IOException {
    StringBuilder text = new StringBuilder("id,street\n0,\"two\nlines\"\n");
    for (int row = 3; row <= 65_536; row++) {
      text.append(row).append(",x\n");
    }
    Path file = Files.writeString(dir.resolve("members.csv"), text);
    assertRefused("may have been cut", MemberList.of(file));
    MemberList kept = new MemberList(file, UTF_8, "", "", "", Set.of(65_537L));
    assertEquals(65_535, kept.check(Progress.NONE).members());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<row><c t='s'><v>9</v></c></row>",
        "<row><c><v>one</v></c></row>",
        "<row><c r='ZZZZ9'><v>1</v></c></row>",
        "<row r='1'><c><v>1</v></c></row>",
        "<row><c t='str'><v>&secret;</v></c></row>",
        "<row>"
      })
  void aDamagedSheetIsRefused(String rows) throws IOException {
    sheet("Members", "visible", TWO + rows);
    assertRefused("not a whole .xlsx workbook", list("", ""));
  }

  /** Changing an archive's bytes seldom gets past its compression, so this changes the XML. */
  @Test
  void mutatedPartsAreReadOrRefusedAndNeverCrash() throws IOException {
    format("[<=99]\"M-\"00.0#;000\\-0;dd/mm;@");
    part("sharedStrings", "strings", "<sst><si><r><t>Zo_x000D_</t></r></si></sst>");
    sheet(
        "First", "visible", TWO + row("<c r='A4' s='1'><v>4.1E1</v></c>", "<c t='s'><v>0</v></c>"));
    assertEquals(3, list("", "").check(Progress.NONE).members());
    Map<String, String> whole = Map.copyOf(parts);
    List<String> names = List.of("xl/styles.xml", "xl/strings.xml", "xl/First.xml");
    String signs = "09#?.,;@\"\\_*[]<>=-Ex/'";
    Random random = new Random(1);
    int refused = 0;
    for (int round = 0; round < 1500; round++) {
      parts.putAll(whole);
      String name = names.get(round % names.size());
      StringBuilder xml = new StringBuilder(parts.get(name));
      xml.setCharAt(random.nextInt(xml.length()), signs.charAt(random.nextInt(signs.length())));
      parts.put(name, xml.toString());
      try {
        var _ = list("", "").check(Progress.NONE);
      } catch (IllegalArgumentException e) {
        assertTrue(e.getMessage().contains("members.xlsx"), e::toString);
        refused++;
      }
    }
    assertTrue(refused > 0 && refused < 1500);
  }
}
