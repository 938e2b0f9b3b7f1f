package org.quorate.protocol.definition;

import java.util.List;

/**
 * One question as bits. Its answers count from 0, and its slack bits follow them.
 *
 * <p>A member's <i>choice</i> is a list of numbers: the boxes that she marks, the options from her
 * first to her last, or each option's score. With an empty one she abstains, or says a plain no.
 */
sealed interface QuestionBits permits BoxBits, RankBits, ScoreBits {
  /** A bit that nobody sends: {@code constant}, less each of some sent bits times its factor. */
  record Implied(int constant, List<Integer> bits, List<Integer> factors) {}

  static QuestionBits of(QuestionRule rule) {
    return switch (rule.method()) {
      case VOTES -> new BoxBits(rule.boxes(), rule.choose(), rule.abstain());
      case SCORE -> new ScoreBits(rule.options().size(), rule.topScore());
      case BORDA, SCHULZE -> new RankBits(rule.options().size());
    };
  }

  int answers();

  default int slackBits() {
    return 0;
  }

  /** There are slack bits that make each of these 0 or 1 exactly if the answers are a choice's. */
  List<Implied> implied();

  boolean[] mark(List<Integer> choice);

  List<Integer> choice(boolean[] answers);

  default boolean[] slack(boolean[] answers) {
    return new boolean[0];
  }

  /** What a valid choice is, in words that can follow "takes". */
  String limit();
}
