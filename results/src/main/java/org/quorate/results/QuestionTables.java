package org.quorate.results;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.audit.Breakdown;
import org.quorate.audit.PaperResult;
import org.quorate.election.DisplayText;
import org.quorate.protocol.definition.CountingMethod;
import org.quorate.protocol.definition.QuestionCount;
import org.quorate.protocol.definition.QuestionCount.Decision;
import org.quorate.voter.site.ResultWords;

/**
 * What {@code question.html} shows of one question. A page may open with any table, so each says
 * whose figures it holds, and in which unit, in a head that a browser repeats on each page.
 */
final class QuestionTables {
  /** A question with more candidates than this may run over a page's end. */
  private static final int ROWS_KEPT_TOGETHER = 12;

  /**
   * @param warnings what a reader must know before she reads the figures
   * @param verdict a motion's, in the totals
   */
  record Table(
      int number,
      String text,
      String whose,
      String unit,
      List<String> warnings,
      boolean whole,
      @Nullable Verdict verdict,
      List<Row> rows,
      String notes,
      @Nullable Grid grid) {}

  record Verdict(boolean won, String word) {}

  /**
   * @param isOption whether the name is a text of the definition
   * @param bar its length, in per cent
   */
  record Row(
      String name,
      boolean isOption,
      String bar,
      String figure,
      String share,
      @Nullable Verdict outcome) {}

  /** The pairwise table, or how often each score was given. */
  record Grid(String caption, String counts, List<String> columns, List<GridRow> lines) {}

  record GridRow(String label, String name, List<Cell> cells) {}

  record Cell(String column, String figure) {}

  private static final int NAMES_IN_A_HEAD = 3;

  private final ElectionResult result;
  private final String language;
  private final ResultWords words;
  private final boolean weighted;

  QuestionTables(ElectionResult result, String language, ResultWords words) {
    this.result = result;
    this.language = language;
    this.words = words;
    Breakdown all = result.breakdown();
    weighted = all != null && all.weighted();
  }

  /** The whole election's count, which alone decides. */
  Table total(QuestionResult q) {
    QuestionCount count = q.count();
    List<String> warnings = new ArrayList<>(warnings(q, result.few().total()));
    List<String> asked = q.sections();
    String whose =
        asked == null
            ? words.text("report.total")
            : words.text("report.asked", Map.of("whose", inHead(asked)));
    PaperResult paper = result.paper();
    if (paper != null && paper.withheld().contains(q.number())) {
      whose = words.text("report.onlineOnly");
      warnings.addFirst(
          words.text(byWeight("paper.withheld"), Map.of("minimum", paper.minimumGroup())));
    }
    List<String> notes = new ArrayList<>(List.of(words.rule(count.rule())));
    if (count.rule().method() == CountingMethod.SCHULZE) {
      notes.add(words.text("result.paths"));
    }
    if (asked != null) {
      notes.add(words.text(byWeight("result.some"), Map.of("cast", count.cast())));
    }
    return table(q, count, whose, warnings, notes);
  }

  /** The first few of these sections' names, which is all that a table's head has room for. */
  static String inHead(List<String> sections) {
    return String.join(" + ", sections.stream().limit(NAMES_IN_A_HEAD).toList())
        + (sections.size() > NAMES_IN_A_HEAD ? " + …" : "");
  }

  /** Some of the ballots' figures, on the questions that those ballots hold. */
  List<Table> part(String whose, List<Breakdown.Figures> figures, List<Integer> few) {
    String label = words.text("report.part", Map.of("whose", whose));
    List<Table> tables = new ArrayList<>();
    for (Breakdown.Figures own : figures) {
      QuestionResult q = result.questions().get(own.number() - 1);
      QuestionCount count = own.count(q.count().rule());
      if (count.cast() > 0) {
        tables.add(table(q, count, label, warnings(q, few), List.of()));
      }
    }
    return tables;
  }

  private List<String> warnings(QuestionResult q, List<Integer> few) {
    return few.contains(q.number()) ? List.of(words.text(byWeight("result.few"))) : List.of();
  }

  /** Weights must not read as people or papers. */
  private String byWeight(String key) {
    return weighted ? key + ".weighted" : key;
  }

  private String unit(String key) {
    return weighted
        ? words.text("report.weighted", Map.of("unit", words.text(key)))
        : words.text(key);
  }

  private Table table(
      QuestionResult q,
      QuestionCount count,
      String whose,
      List<String> warnings,
      List<String> firstNotes) {
    List<QuestionResult.Option> options = q.options();
    List<String> names =
        options == null
            ? List.of(words.text("questions.yes"), words.text("questions.no"))
            : options.stream().map(o -> inLanguage(o.text(), o.translations())).toList();
    List<String> notes = new ArrayList<>(firstNotes);
    if (q.mayAbstain()) {
      notes.add(words.text(byWeight("result.abstained"), Map.of("count", count.abstain())));
    }
    if (count.spoilt() > 0) {
      notes.add(words.text(byWeight("result.spoilt"), Map.of("count", count.spoilt())));
    }
    return new Table(
        q.number(),
        inLanguage(q.text(), q.translations()),
        whose,
        switch (count.rule().method()) {
          case VOTES -> unit("report.votes");
          case SCORE, BORDA -> unit("report.points");
          case SCHULZE -> words.text("report.beats");
        },
        warnings,
        names.size() <= ROWS_KEPT_TOGETHER,
        options == null ? verdict(count, 0) : null,
        (options == null ? List.of(0, 1) : count.byVotes())
            .stream().map(o -> row(count, o, names.get(o))).toList(),
        String.join(" ", notes),
        count.table().isEmpty() ? null : grid(names, count));
  }

  private Row row(QuestionCount count, int index, String name) {
    long votes = count.votes().get(index);
    boolean hasShare = count.rule().method() == CountingMethod.VOTES && count.voting() > 0;
    boolean isOption = count.rule().hasOptions();
    return new Row(
        name,
        isOption,
        DisplayText.percent(votes, count.mostPossible()),
        switch (count.rule().method()) {
          case VOTES -> words.number(votes);
          case SCORE, BORDA -> words.text("result.points", Map.of("count", votes));
          case SCHULZE -> words.text("result.beats", Map.of("count", votes));
        },
        hasShare ? words.share(votes, count.voting(), count.rule().majority()) : "",
        isOption ? verdict(count, index) : null);
  }

  private @Nullable Verdict verdict(QuestionCount count, int index) {
    return count.decisions().isEmpty()
        ? null
        : new Verdict(
            count.decisions().get(index) == Decision.CARRIED,
            words.text("result." + count.decisionWord(index)));
  }

  private Grid grid(List<String> names, QuestionCount count) {
    boolean ranked = count.rule().method().isRanked();
    IntFunction<String> label = c -> ranked ? "(" + (c + 1) + ")" : words.number(c);
    List<String> columns =
        IntStream.range(0, count.table().getFirst().size()).mapToObj(label).toList();
    List<GridRow> lines = new ArrayList<>();
    for (int o = 0; o < names.size(); o++) {
      List<Cell> cells = new ArrayList<>();
      for (int c = 0; c < columns.size(); c++) {
        String figure = ranked && c == o ? "–" : words.number(count.table().get(o).get(c));
        cells.add(new Cell(columns.get(c), figure));
      }
      lines.add(new GridRow(ranked ? label.apply(o) : "", names.get(o), cells));
    }
    return new Grid(
        words.text(ranked ? "result.pairwise" : "result.scores"),
        unit("report.votes"),
        columns,
        lines);
  }

  String inLanguage(String first, @Nullable Map<String, String> translations) {
    return translations == null ? first : translations.getOrDefault(language, first);
  }
}
