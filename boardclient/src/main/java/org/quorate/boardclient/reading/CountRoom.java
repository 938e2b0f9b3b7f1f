package org.quorate.boardclient.reading;

import java.util.Locale;
import java.util.function.ToLongFunction;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.QuestionRule;
import org.quorate.protocol.escrow.sums.CountSize;

/**
 * The heap that each job needs for an election's count, which grows with its sections, weights and
 * questions. A job asks before it begins, since the count is at its largest only at the very end.
 */
public enum CountRoom {
  /** It keeps each opening as an entry and decoded, and its own besides. */
  COUNTER(1, 3, 64, _ -> 0),

  /** It prints each group's count, and compares the record's own as two trees of JSON. */
  AUDIT(1, 3, 200, definition -> wording(definition, _ -> 1)),

  /** It also holds a part's file whole, and copies of it. */
  AUDIT_IN_PARTS(5, 5, 200, definition -> wording(definition, _ -> 1)),

  /** It makes a page in each language, and a sheet that has a question's text in each row. */
  RESULT(1, 3, 200, CountRoom::pagesAndSheet);

  /** Text takes up to two bytes a letter, as lines and again when they are joined. */
  private static final int BYTES_OF_A_LETTER = 4;

  /** A row's markup and figures, or its section's name. */
  private static final long LETTERS_OF_A_ROW = 250;

  /** The count may take a third of the heap. The rest is for ballots, members and the collector. */
  private static final int SHARES = 3;

  private static final long STEP_MIB = 128;

  private final int copiesOfSums;
  private final int copiesOfOpenings;
  private final int bytesOfACount;

  @SuppressWarnings("ImmutableEnumChecker") // It is a pure function.
  private final ToLongFunction<Definition> lettersOfAGroup;

  CountRoom(
      int copiesOfSums,
      int copiesOfOpenings,
      int bytesOfACount,
      ToLongFunction<Definition> lettersOfAGroup) {
    this.lettersOfAGroup = lettersOfAGroup;
    this.copiesOfSums = copiesOfSums;
    this.copiesOfOpenings = copiesOfOpenings;
    this.bytesOfACount = bytesOfACount;
  }

  /** Throws IllegalStateException, naming a heap that is enough, unless this process has one. */
  public void require(Definition definition) {
    Parameters parameters = definition.parameters();
    CountSize size = CountSize.of(parameters);
    long needed =
        SHARES
            * (copiesOfSums * size.sums()
                + copiesOfOpenings * size.openings()
                + bytesOfACount * size.counts()
                + BYTES_OF_A_LETTER
                    * lettersOfAGroup.applyAsLong(definition)
                    * parameters.shapes().size());
    long heap = Runtime.getRuntime().maxMemory();
    if (heap < needed) {
      // A collector keeps up to a ninth of -Xmx to itself.
      long mib = Math.ceilDiv(needed + needed / 7, STEP_MIB << 20) * STEP_MIB;
      throw new IllegalStateException(
          String.format(
              Locale.ROOT,
              "this election has so many sections, weights and questions that its count needs a heap of %d MiB, and this process has %d MiB. Run it with JAVA_OPTS=-Xmx%dm, on a machine with that much memory to spare.",
              mib,
              heap >> 20,
              mib));
    }
  }

  private static long pagesAndSheet(Definition definition) {
    return wording(definition, rule -> Math.max(1, rule.options().size()))
        + definition.wordings().size() * LETTERS_OF_A_ROW * definition.parameters().answers();
  }

  /** The letters of every option, and of each question so many times. */
  private static long wording(Definition definition, ToLongFunction<QuestionRule> times) {
    long letters = 0;
    for (int q = 0; q < definition.questions().size(); q++) {
      QuestionRule rule = definition.parameters().layout().rules().get(q);
      letters += times.applyAsLong(rule) * definition.questions().get(q).length();
      letters += rule.options().stream().mapToInt(String::length).sum();
    }
    return letters;
  }
}
