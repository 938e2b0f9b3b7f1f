package org.quorate.organiser;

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
  @ValueSource(strings = {"=1+1", "'=1", "'t Hart", "-", "+tag@example.org", ""})
  void aCellReadsBackAsItWas(String text) {
    assertEquals(text, DisplayText.fromCell(DisplayText.cell(text)));
  }
}
