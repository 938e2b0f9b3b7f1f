package org.quorate.protocol.definition;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Malformed;

/**
 * How a question is answered and decided.
 *
 * @param abstain whether she may abstain. Among options she always may, by choosing none
 * @param options empty for a question of yes or no
 * @param choose how many options she may choose, and how many are carried; 1 for yes or no. Where
 *     she scores or ranks, it is the number of places alone
 * @param topScore the highest score; 0 unless she gives scores
 * @param unopposed whether its yes or no is to a sole candidate, who is then elected or not
 */
public record QuestionRule(
    boolean abstain,
    List<String> options,
    int choose,
    Majority majority,
    CountingMethod method,
    int topScore,
    boolean unopposed) {
  /** Yes or no, carried by more than half. Every question of version 1 is of this kind. */
  public static final QuestionRule PLAIN = yesOrNo(false, Majority.MORE_THAN_HALF);

  /** The method of each kind, which is a rule's first byte. Kind 0 alone has no abstention. */
  private static final List<CountingMethod> KINDS =
      List.of(
          CountingMethod.VOTES,
          CountingMethod.VOTES,
          CountingMethod.SCORE,
          CountingMethod.BORDA,
          CountingMethod.SCHULZE);

  /** The kind after those: as kind 1, with no options. */
  private static final int UNOPPOSED = 5;

  /** Their count is one byte. */
  public static final int MAX_OPTIONS = 255;

  /** A ranking's bits grow with the cube of its options. These take 298. */
  public static final int MAX_RANKED = 12;

  /** Each option takes a bit for each score. */
  public static final int MAX_SCORE = 10;

  public QuestionRule {
    options = List.copyOf(options);
    if (!options.isEmpty()) {
      Parameters.within(options.size(), 2, MAX_OPTIONS, "the number of options");
      DefinitionRules.checkOptions(options);
      if (!abstain) {
        throw new Malformed("a member may always choose none of the options");
      }
    }
    if (unopposed && !(abstain && options.isEmpty())) {
      throw new Malformed("an unopposed candidate takes yes, no or abstain");
    }
    Parameters.within(choose, 1, Math.max(1, options.size()), "the number to choose");
    boolean scored = method == CountingMethod.SCORE;
    Parameters.within(topScore, scored ? 1 : 0, scored ? MAX_SCORE : 0, "the highest score");
    if (method != CountingMethod.VOTES) {
      Parameters.within(
          options.size(), 2, scored ? MAX_OPTIONS : MAX_RANKED, "the number of options");
      if (!majority.equals(Majority.PLURALITY)) {
        throw new Malformed("a scored or ranked question has no majority");
      }
    }
  }

  public static QuestionRule yesOrNo(boolean abstain, Majority majority) {
    return new QuestionRule(abstain, List.of(), 1, majority, CountingMethod.VOTES, 0, false);
  }

  public static QuestionRule soleCandidate(Majority majority) {
    return new QuestionRule(true, List.of(), 1, majority, CountingMethod.VOTES, 0, true);
  }

  public static QuestionRule among(List<String> options, int choose, Majority majority) {
    return new QuestionRule(true, options, choose, majority, CountingMethod.VOTES, 0, false);
  }

  /** A question with options, which need no majority. */
  public static QuestionRule counted(
      CountingMethod method, List<String> options, int places, int topScore) {
    return new QuestionRule(true, options, places, Majority.PLURALITY, method, topScore, false);
  }

  public boolean hasOptions() {
    return !options.isEmpty();
  }

  /** The boxes that she can mark: yes alone, yes and no, or the options. */
  public int boxes() {
    return hasOptions() ? options.size() : abstain ? 2 : 1;
  }

  /** How many of its bits are counted. */
  public int answers() {
    return QuestionBits.of(this).answers();
  }

  /** How it is decided, in words. */
  public String summary() {
    String places = choose == 1 ? "1 place; " : choose + " places; ";
    return switch (method) {
      case VOTES -> summaryOfVotes();
      case SCORE -> places + "score each from 0 to " + topScore + "; the most points win";
      case BORDA -> places + "rank all; a point for each option ranked lower; the most points win";
      case SCHULZE -> places + "rank all; compared in pairs, by Schulze's rule";
    };
  }

  private String summaryOfVotes() {
    String needs = majority + (abstain ? " of those who do not abstain" : " of the votes");
    if (!hasOptions()) {
      return (unopposed ? "an unopposed candidate, who needs " : "needs ") + needs;
    }
    String places = choose == 1 ? "choose 1" : "choose up to " + choose;
    return places
        + (majority.equals(Majority.PLURALITY)
            ? "; the most votes win"
            : "; a winner needs " + needs);
  }

  static QuestionRule read(ByteReader in) {
    int kind = in.u8();
    if (kind > UNOPPOSED) {
      throw in.malformed("a question of kind " + kind + " needs a later release");
    }
    CountingMethod method = kind == UNOPPOSED ? CountingMethod.VOTES : KINDS.get(kind);
    return new QuestionRule(
        kind > 0,
        in.list(in.u8(), ByteReader::text),
        in.u8(),
        Majority.read(in),
        method,
        method == CountingMethod.SCORE ? in.u8() : 0,
        kind == UNOPPOSED);
  }

  void write(ByteWriter out) {
    out.u8(unopposed ? UNOPPOSED : abstain ? KINDS.lastIndexOf(method) : 0).u8(options.size());
    options.forEach(out::text);
    majority.write(out.u8(choose));
    if (method == CountingMethod.SCORE) {
      out.u8(topScore);
    }
  }
}
