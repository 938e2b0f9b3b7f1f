package org.quorate.memberlist;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.election.Progress;
import org.quorate.protocol.definition.ListColumns;

/** Sections and weights as people write them. */
class CensusTest {
  @TempDir Path dir;

  private Path file(String list) throws IOException {
    return Files.writeString(dir.resolve("members.csv"), list);
  }

  private String count(String list, String section, String weight) throws IOException {
    return Census.tables(
        MemberList.of(file(list)), new ListColumns(section, weight), Progress.NONE);
  }

  private void assertCounted(String wanted, String list, String section, String weight)
      throws IOException {
    String tables = count(list, section, weight);
    assertTrue(tables.contains(wanted), tables);
  }

  private void assertRefused(String cause, String list, String section, String weight) {
    String said =
        String.valueOf(
            assertThrows(IllegalArgumentException.class, () -> count(list, section, weight))
                .getMessage());
    assertTrue(said.contains(cause), said);
  }

  private static String regions(String two) {
    return "id,Region\n1," + two.replace("|", "\n2,") + "\n";
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Gießen|GIESSEN",
        "İzmir|İZMİR",
        "İzmir|izmir",
        "Diyarbakır|DİYARBAKIR",
        "Αθήνα|ΑΘΗΝΑ",
        "Κως|ΚΩΣ",
        "St John's|St John’s",
        "Hawaiʻi|Hawai'i",
        "O´Hare|O`Hare",
        "Nord\u00adost|Nordost",
        "Nord\u200bost|nordost.",
        "North–East|North-East"
      })
  void twoSpellingsAreOneSection(String two) throws IOException {
    assertCounted("members = 2", regions(two), "Region", "");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Münster|Munster", "A+|A-", "1.2|12", "NA|None"})
  void twoNamesAreTwoSections(String two) throws IOException {
    assertCounted("members = 1", regions(two), "Region", "");
  }

  @ParameterizedTest
  @ValueSource(strings = {"#N/A", "NULL", "#REF!", "\\N"})
  void aMissingValueIsNoSection(String cell) {
    assertRefused("stands for a missing value", regions("North|" + cell), "Region", "");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Shares", "shares"})
  void anExactHeadingIsTheOneMeant(String typed) throws IOException {
    assertCounted("3 = 1", "id,Shares,% Shares\n1,3,50\n", "", typed);
    assertCounted("3 = 1", "id,% Shares,Shares\n1,50,3\n", "", typed);
  }

  @Test
  void soItIsForIdsAndAddresses() throws IOException {
    Path list = file("Ref #,Ref,Mail?,Mail\n7,1,yes,al@example.org\n");
    Header header =
        new MemberList(list, StandardCharsets.UTF_8, "Ref", "Mail", "", Set.of()).header();
    assertEquals("Ref Mail", header.idHeading() + " " + header.emailHeading());
  }

  @ParameterizedTest
  @ValueSource(strings = {"1003.000000", "1003.0000", "1003.000", "1003.0"})
  void aWholeWeightMayHaveDecimals(String cell) throws IOException {
    assertCounted("1003 = 1", "id,Shares\n1," + cell + "\n", "", "Shares");
  }

  @Test
  void threeZerosCouldBeThousands() {
    assertRefused("digits alone", "id,Shares\n1,3.000\n", "", "Shares");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"2,Bo,45,1,200,", "2,Bo,45,1,000,000,", "2,Bo,45,1,5,", "2,Dale, Bo,45,3,"})
  void aStraySeparatorGivesNobodyAnotherWeight(String row) {
    assertRefused(
        "line 3", "id,name,Age,Shares,Notes,More\n1,Al,30,5,,\n" + row + ",\n", "", "Shares");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Notes", ""})
  void norDoesItWhereRowsLeaveOutTheirLastCell(String heading) throws IOException {
    String list = "id,Shares," + heading + "\n1,5\n2,1,";
    assertRefused("line 3", list + "200\n", "", "Shares");
    assertCounted("5 = 1", list + "90210\n", "", "Shares");
  }

  @Test
  void aSeparatorAtTheEndOfEachRowChangesNoWeight() throws IOException {
    assertCounted("5 = 1", "id,Shares,name\n1,5,Al,\n", "", "Shares");
  }

  /** B1600. Her room may be empty or no number, though every other row has one. */
  @ParameterizedTest
  @ValueSource(strings = {"", "B12", "101"})
  void norDoesItBeforeAColumnOfNumbers(String room) throws IOException {
    String list = "id,Shares,Room,Notes\n1,5,101\n2,1,200," + room + "\n";
    assertRefused("line 3", list, "", "Shares");
  }

  /** B1600. Each row has the header's length, and the last may have left out its empty cell. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "1,5,\n2,1,200\n",
        "1,5,paid\r\n2,1,200",
        "1,5,12\r2,1,200.00\r",
        "1,5,\"two\r\nlines\"\n\n\"2\",1,200\n",
        "2,1,200\n1,5\n"
      })
  void norDoesItInARowOfTheRightLength(String rows) {
    assertRefused("\"2\" has 1,200", "A title\nid,Shares,Notes\n" + rows, "", "Shares");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,Shares,Room\n1,\"5\",\"101\"\n2,1,\"200\"\n",
        "id;Shares;Room\n1;5;101\n2;1;200\n",
        "id\tShares\tRoom\n1\t5\t101\n2\t1\t200\n",
        "id,Room,Shares\n1,101,5\n2,200,1\n",
        "id,Shares,Room\n1,5,1010\n2,1,20\n"
      })
  void aListThatPartsTheTwoCellsIsRead(String list) throws IOException {
    assertCounted("members = 2\nweights = { 5 = 1 }", list, "", "Shares");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1,20,000,", "12,00,00,000"})
  void aWeightInIndianGroupsIsRefused(String cells) {
    assertRefused("could be her weight", "id,Shares,A,B,C\n1," + cells + "\n", "", "Shares");
  }

  /** A row's quotes are read apart from its cells, and the two readings must keep step. */
  @Test
  void aSplitWeightIsFoundBelowAnyLineBreaks() {
    Random random = new Random(1600);
    List<String> breaks = List.of("\n", "\r\n", "\r", "\n\n", "\n\r", "\r\r\n");
    Supplier<String> any = () -> breaks.get(random.nextInt(breaks.size()));
    for (int round = 0; round < 200; round++) {
      StringBuilder list = new StringBuilder("\ufeffTitle" + any.get() + "id,Notes,Shares,Room");
      int split = random.nextInt(6);
      for (int id = 0; id < 6; id++) {
        String notes = random.nextBoolean() ? "é" : "\"" + any.get() + "\"\"" + any.get() + "\"";
        list.append(any.get() + id + "," + notes + (id == split ? ",1,200" : ",1,\"200\""));
      }
      String text = list + (random.nextBoolean() ? "" : any.get());
      String said =
          String.valueOf(
              assertThrows(IllegalArgumentException.class, () -> count(text, "", "Shares"), text)
                  .getMessage());
      assertEquals(2, said.lines().count(), said);
      assertTrue(said.contains("\"" + split + "\" has 1,200"), said);
    }
  }
}
