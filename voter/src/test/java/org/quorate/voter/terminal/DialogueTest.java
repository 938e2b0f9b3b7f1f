package org.quorate.voter.terminal;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringReader;
import java.io.StringWriter;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.definition.AnswerText;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.protocol.definition.Majority;
import org.quorate.protocol.definition.QuestionRule;
import org.quorate.protocol.definition.Wording;

class DialogueTest {
  private final StringWriter screen = new StringWriter();

  @Test
  void answersAreReadInEachForm() {
    for (String form : new String[] {"101", "yNy", "yes,no,yes", "Yes, no  1"}) {
      assertArrayEquals(
          new boolean[] {true, false, true}, AnswerText.parse(BallotLayout.plain(3), form));
    }
    for (String wrong : new String[] {"10", "yes,no,perhaps", "yes,,no", "yes,no,yes,", ""}) {
      assertThrows(
          IllegalArgumentException.class, () -> AnswerText.parse(BallotLayout.plain(3), wrong));
    }
  }

  @Test
  void optionsAreAskedAndReviewedByNameInHerLanguage() throws IOException {
    BallotLayout layout =
        new BallotLayout(
            List.of(
                QuestionRule.yesOrNo(true, Majority.MORE_THAN_HALF),
                QuestionRule.among(List.of("Red", "Green", "Blue"), 2, Majority.PLURALITY)));
    Wording french =
        new Wording(
            "fr",
            "Titre",
            List.of("Fusion ?", "Couleurs"),
            List.of(List.of(), List.of("Rouge", "Vert", "Bleu")));
    var in = new BufferedReader(new StringReader("abstain\n\n1+2+3\n3 + 1\nyes\n"));
    boolean[] answers =
        new Dialogue(in, new PrintWriter(screen), null)
            .askAnswers(
                new OwnQuestions(
                    layout,
                    List.of(0, 1),
                    List.of(),
                    layout.rules().stream()
                        .map(rule -> IntStream.range(0, rule.options().size()).boxed().toList())
                        .toList()),
                french,
                _ -> {});
    assertEquals("abstain,1+3", AnswerText.format(layout, answers));
    assertTrue(screen.toString().contains("2. 1+3  Couleurs\n       1) Rouge\n       3) Bleu\n"));
  }
}
