package org.quorate.authority.voters;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.group.Point;
import org.quorate.protocol.definition.Term;
import org.quorate.voter.terminal.CheckLink;
import org.quorate.voter.terminal.Dialogue;
import org.quorate.voter.terminal.TerminalChecker;
import org.quorate.voter.visit.Verdict;

/** The board has closed with no ballot, so a check that gets as far as the board ends with that. */
class TerminalCheckerTest {
  private static final String CLOSED = "voting has closed, with no ballot for your code";

  private static Parties parties;

  private final String mark = new CheckLink.Mark(Point.BASE, 7).fragment();
  private final String next = new CheckLink.Mark(Point.BASE.add(Point.BASE), 7).fragment();
  private final List<Integer> lookedUp = new ArrayList<>();
  private final StringWriter screen = new StringWriter();
  private Verdict verdict = new Verdict.Closed(1);

  @BeforeAll
  static void setUp(@TempDir Path dir) throws IOException {
    parties =
        new Parties(dir, Parties.OPENS, it -> it.term(Term.DEVICE_CHECK, "https://check.example/"));
  }

  @Test
  void aSlipInHerCharactersLooksUpNobodyElse() {
    assertEquals(CLOSED, endOf(start(8), mark, start(9), start(7), "cast", ""));
    assertEquals(List.of(7), lookedUp);
  }

  @Test
  void aDroppedMarkFailsWhateverSheSays() {
    for (String choice : List.of("test", "cast")) {
      for (String word : List.of("yes", "no")) {
        assertEquals(
            "the check has failed: the last mark was neither tested nor cast",
            endOf(start(7), mark, choice, next, word, "cast", ""));
      }
    }
  }

  @Test
  void aCastCanBecomeATestButNotTheReverse() {
    String disclosure = new CheckLink.Disclosure(new byte[49]).fragment();
    var _ = endOf(start(7), mark, "cast", "Test", "cast", "", disclosure);
    assertTrue(screen.toString().contains("The key that"), screen::toString);
    assertEquals(List.of(), lookedUp);
  }

  @Test
  void aLinkOutOfTurnFailsAtEveryPrompt() {
    byte[] other = new byte[49];
    other[0] = 1;
    String disclosure = new CheckLink.Disclosure(new byte[49]).fragment();
    for (List<String> typed :
        List.of(
            List.of(disclosure),
            List.of(mark, next),
            List.of(mark, disclosure),
            List.of(mark, "cast", disclosure),
            List.of(mark, "test", disclosure, next),
            List.of(mark, "test", disclosure, new CheckLink.Disclosure(other).fragment()))) {
      String end = endOf(start(7), String.join("\n", typed));
      assertTrue(end.startsWith("the check has failed"), () -> typed + ": " + end);
    }
    assertEquals(CLOSED, endOf(start(7), mark, mark, "cast", mark, ""));
  }

  @Test
  void aRevokedCodeIsNoFaultOfTheDevice() {
    verdict = new Verdict.Revoked(1, false);
    assertEquals(
        "your code was withdrawn, and no ballot was cast with it",
        endOf(start(7), mark, "cast", ""));
  }

  @Test
  void noPartOfALinkIsTakenForTheWhole() {
    String disclosure = new CheckLink.Disclosure(new byte[49]).fragment();
    for (String link : List.of(mark, disclosure)) {
      assertEquals(link, CheckLink.read(link, 3).orElseThrow().fragment());
      for (int length = 0; length < link.length(); length++) {
        assertEquals(Optional.empty(), CheckLink.read(link.substring(0, length), 3));
      }
    }
    assertEquals(CLOSED, endOf(start(7), mark.substring(0, 70), mark, "cast", ""));
    assertTrue(screen.toString().contains("Copy all of it"), screen::toString);
  }

  private static String start(int member) {
    return parties.credential(member).code(parties.manifest).substring(0, 8);
  }

  private String endOf(String... typed) {
    var keyboard = new BufferedReader(new StringReader(String.join("\n", typed) + "\n"));
    TerminalChecker checker =
        new TerminalChecker(
            parties.manifest,
            member -> {
              lookedUp.add(member);
              return CompletableFuture.completedFuture(Optional.of(verdict));
            },
            new Dialogue(keyboard, new PrintWriter(screen), null));
    return String.valueOf(assertThrows(Exception.class, checker::run).getMessage());
  }
}
