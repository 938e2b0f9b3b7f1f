package org.quorate.organiser.registrar;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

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
          Postal address              | s/t   | s/t,,,,,North
          Town                        | t     | a1,a2,t,old,box,North
          Address 1                   | s     | s,a2,Old,old,box,North
          Street,City                 | ,     | a1,a2,Old,old,box,North
          """)
  void aNewAddressIsNeverMixedWithTheOldOne(String headings, String cells, String merged) {
    Details both = details(headings, cells).over(EARLIER);
    assertEquals(details(KNOWN, merged), both);
    assertEquals(both, details(headings, cells).over(both));
  }

  @Test
  void aStreetWithHalfOfTheRestIsRefused() {
    for (String headings : List.of("Address 1,Town", "Street,Postal code")) {
      assertThrows(IllegalArgumentException.class, () -> details(headings, "s,x").over(EARLIER));
    }
  }
}
