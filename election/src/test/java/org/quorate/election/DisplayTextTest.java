package org.quorate.election;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DisplayTextTest {
  @ParameterizedTest
  @CsvSource({
    "3008, 4011, 74.99",
    "1003, 4011, 25.01",
    "2007, 4011, 50.04",
    "2100001, 4200000, 50.00002",
    "2799999, 4200000, 66.6666",
    "2, 3, 66.7",
    "1, 2, 50.0",
    "4199999, 4200000, 99.99998",
    "1, 4200000, 0.00002",
    "7, 7, 100.0",
    "0, 7, 0.0",
    "0, 0, 0.0",
    "41, 100, 41.0"
  })
  void aShareIsShownOnItsTrueSideOfEveryMajority(long part, long whole, String shown) {
    assertEquals(shown, DisplayText.percent(part, whole));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"=1+1", "'=1", "'t Hart", "-", "+tag@example.org", "", "007", "'007", "'7"})
  void aCellReadsBackAsItWas(String text) {
    assertEquals(text, DisplayText.fromCell(DisplayText.cell(text)));
    assertEquals(text, DisplayText.fromCell(DisplayText.textCell(text)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "007",
        "10/12",
        "1.50",
        "1,000",
        "5%",
        "$5",
        "(5)",
        "1E5",
        "10:30",
        "9 am",
        "May 5",
        "3. März",
        "SEPT2",
        "2030-05-14T19:00",
        "123456789012",
        "TRUE"
      })
  void aTextThatASpreadsheetWouldConvertIsGuardedOnlyInItsFiles(String text) {
    assertEquals("'" + text, DisplayText.textCell(text));
    assertEquals(text, DisplayText.cell(text));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"7", "2027", "K0000012", "E12", "May", "Motion 1", "at least 2/3", "1@a.org"})
  void anyOtherTextIsLeftAlone(String text) {
    assertEquals(text, DisplayText.textCell(text));
  }
}
