package org.quorate.desk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PageCallTest {
  @Test
  void anyFormIsReadOrRefusedAndAnyTextComesBack() {
    Random random = new Random(1);
    String letters = "a0F%&=+; \né\u0000-";
    for (int round = 0; round < 20_000; round++) {
      StringBuilder text = new StringBuilder();
      random
          .ints(random.nextInt(12), 0, letters.length())
          .forEach(i -> text.append(letters.charAt(i)));
      String typed = text.toString();
      assertEquals(Map.of("q", typed.strip()), PageCall.parse("q=" + PageCall.encoded(typed)));
      try {
        assertTrue(PageCall.parse(typed).size() <= typed.length() + 1);
      } catch (IllegalArgumentException malformed) {
        assertTrue(typed.contains("%"), typed);
      }
    }
  }
}
