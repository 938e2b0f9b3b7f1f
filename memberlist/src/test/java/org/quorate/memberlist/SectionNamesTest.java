package org.quorate.memberlist;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SectionNamesTest {
  @Test
  void aSignedElectionKeepsSectionsThatWouldNowBeOne() {
    SectionNames signed = new SectionNames(List.of("Gießen", "GIESSEN", "St John's"));
    assertEquals(
        List.of(0, 1, 2),
        Stream.of("gießen", "Giessen", "ST JOHN’S").map(signed::numberOf).toList());
    assertThrows(IllegalArgumentException.class, () -> signed.numberOf("Gie\u00adßen"));
  }
}
