package org.quorate.voter.terminal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PastedTest {
  private static final String CODE = "00000-1ABCD-EFGH2-JKMN3-PQRS4-TVWX5-YZ678-9ABCD";
  private static final String RECEIPT =
      """
      c2sp.org/tlog-proof@v1
      index 2
      %1$s
      %1$s

      quorate/%2$s
      4
      %1$s

      — quorate/%2$s %3$s=
      — quorate/%2$s/replica/1 %3$sABCDEFGHIJK==
      """
          .formatted("h".repeat(43) + "=", "ab".repeat(32), "s".repeat(91));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "https://vote.example.org/#CODE",
        "<https://vote.example.org/?utm_source=mail#CODE>.",
        "https://vote.example.org/#CODE?utm_source=mail&x=1",
        "https://scan.example.com/?url=https%3A%2F%2Fvote.example.org%2F%23CODE&data=05",
        "\u200e“CODE”,\u200b",
        "Member #7, your code is CODE.\nKeep it safe."
      })
  void aCodeIsFoundInWhatWasCopied(String around) {
    assertEquals(CODE, Pasted.code(around.replace("CODE", CODE)));
  }

  @Test
  void twoCodesOnLinesOfTheirOwnNeedNoDashes() {
    String first = "ABCDE".repeat(8);
    String second = "12345 ".repeat(8).strip();
    assertEquals(List.of(first, second), Pasted.codes(first + "\r\n\n" + second + "\n"));
  }

  @Test
  void aCodeWithoutItsDashesLosesOnlyWhatSurroundsIt() {
    String spaced = CODE.replace('-', ' ');
    assertEquals(spaced, Pasted.code("(" + spaced.replace("1A", "1\u00adA") + ")."));
  }

  @Test
  void aReceiptIsFoundHoweverAMailProgramSetItOut() {
    for (String mail :
        List.of(
            RECEIPT,
            RECEIPT.replace("@v1", "@v1<mailto:c2sp.org/tlog-proof@v1>"),
            "Dear Al,\r\n\r\n" + RECEIPT.replace("\n", " \r\n") + "-- \r\nSent from my phone",
            "She wrote:\n" + RECEIPT.replaceAll("(?m)^", "> > ") + "\nThanks",
            RECEIPT.replace('\n', ' ').replace("—", "--"),
            RECEIPT.replace("\n", "\n\n").replace(" ", "\u00a0"),
            RECEIPT.replaceAll("(s{60})", "$1\n"))) {
      assertEquals(RECEIPT, new String(Pasted.receipt(mail), UTF_8), mail);
    }
  }

  /** A signature may begin with a digit, just as a replica's number may end with one. */
  @Test
  void aReceiptIsFoundAtWhateverWidthItsLinesWereWrapped() {
    for (String replica : List.of("/1 5", "/10 5", "/10 s")) {
      String receipt = RECEIPT.replace("/1 s", replica);
      for (int width = 22; width < 200; width++) {
        String wrapped = receipt.replaceAll(".{%d}(?=.)".formatted(width), "$0\r\n");
        String quoted = wrapped.replaceAll("(?m)^", "> ");
        assertEquals(receipt, new String(Pasted.receipt(quoted), UTF_8), quoted);
      }
    }
  }

  @Test
  void noReceiptOfSeveralIsPassedOver() {
    String other = RECEIPT.replace("index ", "index 1");
    String thread = RECEIPT + "And hers:\n" + other + RECEIPT.replaceAll("(?m)^", "> ");
    assertEquals(
        List.of(RECEIPT, other),
        Pasted.receipts(thread).stream().map(bytes -> new String(bytes, UTF_8)).toList());
    var cut =
        assertThrows(
            IllegalArgumentException.class,
            () -> Pasted.receipts(RECEIPT + other.substring(0, 60)));
    assertTrue(cut.getMessage().startsWith("receipt 2 of 2"), cut.getMessage());
  }

  /** B1761. */
  @Test
  void aMentionOfTheHeaderIsNoReceipt() {
    String mention = "Copy from the line c2sp.org/tlog-proof@v1 on.\n";
    for (String text :
        List.of(
            mention + RECEIPT,
            RECEIPT + mention,
            "It starts with:\nc2sp.org/tlog-proof@v1\n\n" + RECEIPT + mention + RECEIPT)) {
      assertEquals(
          List.of(RECEIPT),
          Pasted.receipts(text).stream().map(bytes -> new String(bytes, UTF_8)).toList());
    }
    for (String damaged :
        List.of(RECEIPT.replace("index 2", ""), RECEIPT.substring(0, RECEIPT.indexOf(" 2")))) {
      var thrown =
          assertThrows(
              IllegalArgumentException.class, () -> Pasted.receipts(mention + RECEIPT + damaged));
      assertTrue(thrown.getMessage().startsWith("receipt 2 of 2"), thrown.getMessage());
    }
    assertThrows(IllegalArgumentException.class, () -> Pasted.receipts(mention + mention));
  }

  @Test
  void damageIsPlaced() {
    assertDamaged("not a receipt", RECEIPT.substring(3));
    assertDamaged("second line", RECEIPT.replace("index", "Index:"));
    assertDamaged("after its line 2", RECEIPT.replaceFirst("hhh", ""));
    assertDamaged("signature line 2", RECEIPT.substring(0, RECEIPT.length() - 9));
    assertDamaged("encoded source", RECEIPT.replace("—", "=E2=80=94"));
  }

  private static void assertDamaged(String expected, String text) {
    String message =
        assertThrows(IllegalArgumentException.class, () -> Pasted.receipt(text)).getMessage();
    assertTrue(message.contains(expected), message);
  }
}
