package org.quorate.registrar;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.dhatim.fastexcel.Workbook;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.election.Progress;
import org.quorate.memberlist.MemberList;
import org.quorate.protocol.definition.ListColumns;

class DetailsTest {
  private static final String KNOWN =
      "Address 1,Address 2,Town,Postcode,Correspondence address,Branch";
  private static final Details EARLIER = details(KNOWN, "a1,a2,Old,old,box,North");

  private static Details details(String headings, String cells) {
    return new Details(
        List.of(headings.split(",", -1)), List.of(cells.replace('/', '\n').split(",", -1)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Address 1,town,Postcode     | s,t,p | s,,t,p,,North
          Address 1,Town,Postcode     | s,,   | s,a2,Old,old,box,North
          Address 2,Postcode          | f,p   | a1,f,Old,p,box,North
          Address 1,Address 2         | s,f   | s,f,Old,old,box,North
          Address 2,Address 1,Town,Postcode | f,s,t,p | s,f,t,p,,North
          Town                        | t     | a1,a2,t,old,box,North
          Address 1                   | s     | s,a2,Old,old,box,North
          Street,City                 | ,     | a1,a2,Old,old,box,North
          """)
  void aNewAddressIsNeverMixedWithTheOldOne(String headings, String cells, String merged) {
    Details both = details(headings, cells).over(EARLIER);
    assertEquals(details(KNOWN, merged), both);
    assertEquals(both, details(headings, cells).over(both));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Postal address                 | s/t
          Street                         | flat/s
          Street,City,Postal code        | s,t,p
          Address line 2                 | f
          State                          | open
          Work address,Town,Postcode     | w,t,p
          Address 3,Town,Postcode        | f,t,p
          Address 1,Address line 2       | s,f
          Home street,Mailing street,Zip,City | s,m,p,t
          """)
  void anAddressUnderAnotherHeadingIsRefused(String headings, String cells) {
    String refusal =
        assertThrows(IllegalArgumentException.class, () -> details(headings, cells).over(EARLIER))
            .getMessage();
    assertTrue(refusal.contains("\"Address 1\""), refusal);
  }

  @Test
  void theColumnOfWeightsKeepsItsHeadingBesideOneLikeIt(@TempDir Path dir) throws IOException {
    MemberList list =
        MemberList.of(Files.writeString(dir.resolve("list.csv"), "id,% Shares,Shares\n1,100,3\n"));
    var columns = Details.Columns.of(list.header(), new BitSet(), new ListColumns("", "shares"));
    List<String> weights = new ArrayList<>();
    list.forEach("", Progress.NONE, row -> weights.add(columns.apply(row).get("shares")));
    assertEquals(List.of("3"), weights);

    Details roll = Details.blank(columns.headings());
    assertEquals(
        List.of("1", "5"),
        new Details(List.of("shares", "% Shares"), List.of("5", "1")).over(roll).cells());
    assertEquals(0, Details.blank(List.of("Address*", "Address 2")).indexOf("Address"));
    Details twice = new Details(List.of("Shares", "Shares:"), List.of("5", "1"));
    assertThrows(IllegalArgumentException.class, () -> twice.over(roll));
  }

  @Test
  void aRollWithNoPostalColumnsTakesTheUsualOnes() {
    assertEquals(
        details("Branch,Street,Town", "N,s,t"),
        details("Street,Town", "s,t").over(details("Branch", "N")));
  }

  @Test
  void aStreetWithHalfOfTheRestIsRefused() {
    for (String headings : List.of("Address 1,Town", "Address 1,Postcode")) {
      assertThrows(IllegalArgumentException.class, () -> details(headings, "s,x").over(EARLIER));
    }
  }

  @Test
  void aWeightIsKeptWithoutItsFormatAndOtherCellsWithTheirs(@TempDir Path dir) throws IOException {
    Path file = dir.resolve("members.xlsx");
    try (var out = Files.newOutputStream(file);
        Workbook book = new Workbook(out, "test", null)) {
      var sheet = book.newWorksheet("Members");
      List<String> headings = List.of("member_id", "Votes", "Card");
      for (int column = 0; column < headings.size(); column++) {
        sheet.value(0, column, headings.get(column));
        sheet.value(1, column, 5);
        sheet.style(1, column).format("000").set();
      }
    }
    var columns =
        new Details.Columns(List.of("Votes", "Card"), List.of(1, 2), new ListColumns("", "votes"));
    List<String> cells = new ArrayList<>();
    MemberList.of(file).forEach("", Progress.NONE, row -> cells.addAll(columns.apply(row).cells()));
    assertEquals(List.of("5", "005"), cells);
  }
}
