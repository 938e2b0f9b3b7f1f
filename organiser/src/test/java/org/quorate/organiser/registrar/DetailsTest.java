package org.quorate.organiser.registrar;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
          Street,City,Postal code     | s,t,p | s,,t,p,,North
          Address 1,Town,Postcode     | s,,   | s,a2,Old,old,box,North
          Address 2,Postcode          | f,p   | a1,f,Old,p,box,North
          Address 1,Address 2         | s,f   | s,f,Old,old,box,North
          Line 2 address,Street,City,Zip | f,s,t,p | s,f,t,p,,North
          Street,City                 | a1,Old | a1,a2,Old,old,box,North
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
          Street,City,Postal code        | flat/s,,
          Address line 2                 | f
          State                          | open
          Work address,Town,Postcode     | w,t,p
          Address 3,Town,Postcode        | f,t,p
          Address 1,Address line 2       | s,f
          Home street,Mailing street,Zip,City | s,m,p,t
          """)
  void partOfAnAddressUnderAnotherHeadingIsRefused(String headings, String cells) {
    String refusal =
        assertThrows(IllegalArgumentException.class, () -> details(headings, cells).over(EARLIER))
            .getMessage();
    assertTrue(refusal.contains("\"Address 1\""), refusal);
  }

  @Test
  void anyFormServesWhereSheHadNoAddress() {
    Details lines = details("Address line 1,Address line 2", "s,t");
    Details both = lines.over(Details.blank(EARLIER.headings()));
    assertEquals(details(KNOWN, "s,t,,,,"), both);
    assertEquals(both, lines.over(both));
    assertEquals(
        details(KNOWN, "s,,t,p,,").cells(),
        details("Mailing street,Mailing city,Home street,Home city,Home zip", ",,s,t,p")
            .over(Details.blank(EARLIER.headings()))
            .cells()
            .subList(0, 6));
  }

  @Test
  void anAddressInOneCellGivesWayOnlyToAWholeOne() {
    Details old = details("Address", "s/t/p");
    for (Details part :
        List.of(
            details("Street", "f/s"), details("Street,Town", "s,t"), details("Town,Zip", "t,p"))) {
      assertThrows(IllegalArgumentException.class, () -> part.over(old));
    }
    assertEquals(
        details("Address,Town,Zip", "a,b,c"), details("Street,Town,Zip", "a,b,c").over(old));
  }

  @Test
  void anAddressAtWorkIsKeptApart() {
    assertEquals(
        details(KNOWN + ",Work address", "s,,t,p,,North,w"),
        details("Address 1,Town,Postcode,Work address", "s,t,p,w").over(EARLIER));
    assertEquals(
        details(KNOWN + ",Work address,Work town", "a1,a2,Old,old,box,North,w,t"),
        details("Work address,Work town", "w,t").over(EARLIER));
  }

  @Test
  void aStreetWithHalfOfTheRestIsRefused() {
    for (String headings : List.of("Address 1,Town", "Street,Postal code")) {
      assertThrows(IllegalArgumentException.class, () -> details(headings, "s,x").over(EARLIER));
    }
  }
}
