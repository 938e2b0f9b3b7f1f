package org.quorate.setup.electionfile;

import java.util.List;
import org.quorate.memberlist.Headings;
import org.quorate.protocol.definition.CountingMethod;
import org.quorate.protocol.definition.QuestionRule;

/** A question's {@code method} in the election file, and the settings that go with it. */
final class MethodSettings {
  private static final int DEFAULT_TOP_SCORE = 5;
  private static final String METHODS = "\"score\", \"borda\" or \"schulze\"";

  private MethodSettings() {}

  static CountingMethod method(TomlTable question) {
    CountingMethod method = question.has("method") ? named(question) : CountingMethod.VOTES;
    if (method != CountingMethod.SCORE && question.has("top_score")) {
      throw question.wrong("top_score", "needs method = \"score\".");
    }
    if (method == CountingMethod.VOTES) {
      if (question.has("places")) {
        throw question.wrong(
            "places", "needs a method: " + METHODS + ". Where members mark options, write choose.");
      }
      return method;
    }
    if (!question.has("options")) {
      throw question.wrong("method", "needs options, as in options = [\"A\", \"B\", \"C\"].");
    }
    for (String setting : List.of("choose", "majority")) {
      if (question.has(setting)) {
        throw question.wrong(
            setting, "cannot go with a method. For several winners, write places.");
      }
    }
    return method;
  }

  static int topScore(TomlTable question, CountingMethod method) {
    int top = question.number("top_score", DEFAULT_TOP_SCORE);
    if (top < 1 || top > QuestionRule.MAX_SCORE) {
      throw question.wrong("top_score", "must be from 1 to " + QuestionRule.MAX_SCORE + ".");
    }
    return method == CountingMethod.SCORE ? top : 0;
  }

  private static CountingMethod named(TomlTable question) {
    return switch (Headings.key(question.text("method"))) {
      case "score" -> CountingMethod.SCORE;
      case "borda" -> CountingMethod.BORDA;
      case "schulze", "condorcet" -> CountingMethod.SCHULZE;
      case "stv",
          "irv",
          "av",
          "rcv",
          "transferable",
          "transferablevote",
          "singletransferablevote",
          "instantrunoff",
          "alternativevote",
          "rankedchoice" ->
          throw question.wrong(
              "method",
              "cannot be a transferable vote. Transfers need each ballot's whole ranking, and Quorate opens only sums, since a ranking can identify its voter. For a ranked question, use \"schulze\" or \"borda\". Neither is proportional.");
      default -> throw question.wrong("method", "must be " + METHODS + ".");
    };
  }
}
