package org.quorate.organiser.registrar;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DetailsTest {
  private static Details details(String headings, String cells) {
    return new Details(List.of(headings.split(",", -1)), List.of(cells.split(",", -1)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Street,City,Postal code     | s,t,p | s,,t,p,,North
          Address 1,Town,Branch       | s,t,  | s,,t,,,North
          Postal address              | whole | whole,,,,,North
          Town                        | t     | a1,a2,t,old,box,North
          Address 1                   | s     | s,a2,Old,old,box,North
          Street,City                 | ,     | a1,a2,Old,old,box,North
          """)
  void aNewAddressIsNeverMixedWithTheOldOne(String headings, String cells, String merged) {
    String known = "Address 1,Address 2,Town,Postcode,Correspondence address,Branch";
    Details both = details(headings, cells).over(details(known, "a1,a2,Old,old,box,North"));
    assertEquals(details(known, merged), both);
    assertEquals(both, details(headings, cells).over(both));
  }
}
