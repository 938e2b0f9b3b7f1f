package org.quorate.memberlist;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.text.Normalizer;
import java.util.Locale;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The quick ways to read an id and an address give what the patterns give. */
class ShortCutsTest {
  private final SplittableRandom random = new SplittableRandom(1);

  private String text(String alphabet, int most) {
    int[] letters = alphabet.codePoints().toArray();
    return random
        .ints(random.nextInt(most + 1), 0, letters.length)
        .mapToObj(i -> Character.toString(letters[i]))
        .collect(Collectors.joining());
  }

  @Test
  void anIdsKeyLacksItsCaseZerosAndPunctuation() {
    Pattern invisible = Pattern.compile("[\\p{Cf}\\u034F\\uFE00-\\uFE0F]");
    Pattern spelling = Pattern.compile("[.,]0+$|(?<![0-9])0+(?=[0-9])|[^\\p{L}\\p{N}@]");
    for (int i = 0; i < 50_000; i++) {
      String id = text("0000019aZ.,-@ é٣０〇፲𐐀\u200B\u0301", 8);
      String visible =
          invisible.matcher(Normalizer.normalize(id, Normalizer.Form.NFKC)).replaceAll("");
      assertEquals(
          spelling.matcher(visible.toLowerCase(Locale.ROOT)).replaceAll(""), Repeats.idKey(id), id);
    }
  }

  @Test
  void aBareAddressIsReadLikeOneInBrackets() {
    int valid = 0;
    for (int i = 0; i < 50_000; i++) {
      String cell = text("aaaZZ00..-_+é@ ", 4) + "@" + text("aaaaZZ00...--_+é@", 7);
      Optional<String> address = MailAddress.in(cell);
      assertEquals(MailAddress.in("<" + cell + ">"), address, cell);
      valid += address.isPresent() ? 1 : 0;
    }
    assertTrue(valid > 500);
    assertTrue(MailAddress.in("a".repeat(248) + "@b.org").isPresent());
    assertTrue(MailAddress.in("a".repeat(249) + "@b.org").isEmpty());
  }
}
