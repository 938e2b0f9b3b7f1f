package org.quorate.results.paper;

import static java.util.stream.Collectors.joining;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.election.DisplayText;
import org.quorate.memberlist.Csv;
import org.quorate.memberlist.FilledSheet;
import org.quorate.protocol.definition.AnswerText;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.protocol.definition.CountingMethod;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.QuestionRule;
import org.quorate.protocol.paper.PaperGroups;
import org.quorate.protocol.paper.PaperVotes;

/**
 * The sheet on which the paper officer says how many papers of each pile gave each answer. Every
 * paper stands in exactly one row of each of its questions, so a miscount does not add up.
 */
final class CountSheet {
  /** So many papers of a pile gave this answer to a question. Both count from 0. */
  record Line(int pile, int question, PaperVotes answer, int papers) {}

  private static final List<String> HEADINGS = List.of("pile", "question", "answer", "papers");
  private static final String SPOILT = "spoilt";

  private CountSheet() {}

  static byte[] blank(Definition definition, PaperGroups groups) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Csv csv =
        new Csv(
            bytes,
            Csv.Reader.MAILER,
            Stream.concat(HEADINGS.stream(), Stream.of("meaning")).toArray(String[]::new));
    List<QuestionRule> rules = definition.rules();
    List<PaperGroups.Pile> piles = groups.piles();
    for (int p = 0; p < piles.size(); p++) {
      for (int q = 0; q < rules.size(); q++) {
        if (piles.get(p).asked().get(q) > 0) {
          for (var answer : answers(rules.get(q)).entrySet()) {
            csv.row(
                p + 1,
                q + 1,
                answer.getKey(),
                "",
                definition.questions().get(q) + " – " + answer.getValue());
          }
        }
      }
    }
    csv.flush();
    return bytes.toByteArray();
  }

  /** Each with its meaning. Where there are too many to list, she adds those that occur. */
  private static Map<String, String> answers(QuestionRule rule) {
    Map<String, String> answers = new LinkedHashMap<>();
    List<String> options = rule.options();
    if (!rule.hasOptions()) {
      List.of("yes", "no").forEach(word -> answers.put(word, word));
    } else if (rule.method() == CountingMethod.VOTES && rule.choose() == 1) {
      options.forEach(option -> answers.put(Integer.toString(answers.size() + 1), option));
    } else {
      String numbers =
          IntStream.range(0, options.size())
              .mapToObj(o -> (o + 1) + " is " + options.get(o))
              .collect(joining(", "));
      answers.put("", "copy this row for each different answer: " + allowed(rule) + ". " + numbers);
    }
    if (rule.abstain()) {
      answers.put("abstain", "abstained, or left blank");
    }
    answers.put(
        SPOILT, rule.abstain() ? "not a valid answer" : "left blank, or not a valid answer");
    return answers;
  }

  static List<Line> read(Path file, List<QuestionRule> rules, PaperGroups groups)
      throws IOException {
    List<PaperGroups.Pile> piles = groups.piles();
    List<BallotLayout> layouts =
        rules.stream().map(rule -> new BallotLayout(List.of(rule))).toList();
    try {
      List<Line> lines =
          FilledSheet.read(file, HEADINGS).stream()
              .filter(row -> !row.cells().getLast().matches("0*([.,]0+)?"))
              .map(row -> line(row, layouts, piles.size()))
              .toList();
      requireEveryPaper(lines, piles, rules.size());
      return lines;
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  private static Line line(FilledSheet.Row row, List<BallotLayout> layouts, int piles) {
    int pile = number(row, "pile", piles) - 1;
    int question = number(row, "question", layouts.size()) - 1;
    int papers = number(row, "papers", 999_999_999);
    BallotLayout layout = layouts.get(question);
    QuestionRule rule = layout.rules().getFirst();
    String typed = row.cells().get(HEADINGS.indexOf("answer"));
    try {
      PaperVotes answer =
          typed.equalsIgnoreCase(SPOILT)
              ? PaperVotes.none(rule)
              : PaperVotes.of(layout.mark(List.of(choice(rule, typed))));
      return new Line(pile, question, answer, papers);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "line %d: the answer is not %s. A paper with no valid answer is spoilt."
              .formatted(row.line(), allowed(rule)),
          e);
    }
  }

  /** A paper has a rank in each option's box, and she copies those as they stand. */
  private static List<Integer> choice(QuestionRule rule, String typed) {
    List<Integer> boxes = AnswerText.boxes(rule, typed);
    return rule.method().isRanked()
        ? IntStream.range(0, boxes.size()).mapToObj(boxes::indexOf).toList()
        : boxes;
  }

  private static String allowed(QuestionRule rule) {
    return rule.method().isRanked()
        ? "%d different ranks joined by +, as they stand in the boxes from the top, or abstain"
            .formatted(rule.boxes())
        : AnswerText.allowed(rule);
  }

  private static int number(FilledSheet.Row row, String heading, int most) {
    String cell = row.cells().get(HEADINGS.indexOf(heading));
    int number = FilledSheet.number(cell).orElse(0);
    if (number == 0 || number > most) {
      throw new IllegalArgumentException(
          "line %d: %s must be a number from 1 to %d, in digits alone, and is %s."
              .formatted(row.line(), heading, most, DisplayText.quoted(cell)));
    }
    return number;
  }

  private static void requireEveryPaper(
      List<Line> lines, List<PaperGroups.Pile> piles, int questions) {
    long[][] counted = new long[piles.size()][questions];
    lines.forEach(line -> counted[line.pile][line.question] += line.papers);
    List<String> faults = new ArrayList<>();
    for (int p = 0; p < piles.size(); p++) {
      for (int q = 0; q < questions; q++) {
        long asked = piles.get(p).asked().get(q);
        if (counted[p][q] != asked) {
          faults.add(
              "pile %d, question %d: the papers add up to %d, and should to %d"
                  .formatted(p + 1, q + 1, counted[p][q], asked));
        }
      }
    }
    if (!faults.isEmpty()) {
      throw new IllegalArgumentException(
          "count these again. An empty envelope is spoilt on each of its questions.\n"
              + EnvelopeSort.some(faults));
    }
  }
}
