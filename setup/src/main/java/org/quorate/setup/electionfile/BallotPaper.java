package org.quorate.setup.electionfile;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.protocol.definition.CountingMethod;
import org.quorate.protocol.definition.Languages;
import org.quorate.protocol.definition.Majority;
import org.quorate.protocol.definition.QuestionRule;
import org.quorate.protocol.definition.Sections;
import org.quorate.protocol.definition.Term;
import org.quorate.protocol.definition.Terms;
import org.quorate.protocol.definition.Wording;
import org.quorate.voter.site.Explanations;

/**
 * The election file's title, questions, majorities, quorum and languages, and what explains them.
 */
final class BallotPaper {
  private static final Set<String> QUESTION =
      Set.of(
          "text",
          "abstain",
          "majority",
          "options",
          "choose",
          "sections",
          "method",
          "places",
          "top_score",
          "random_order",
          "description",
          "link");

  private static final Set<String> OPTION = Set.of("text", "description", "link", "photo");

  /** An item of the short form's list of questions. */
  private static final Set<String> ITEM = Set.of("text", "description", "link");

  private static final Pattern SHARE =
      Pattern.compile(
          "(?<bound>at least |more than )?"
              + "(?:(?<above>[0-9]{1,4}) ?/ ?(?<below>[0-9]{1,4})|(?<percent>[0-9]{1,3}(?:\\.[0-9]{1,2})?) ?%)");

  private final TomlTable top;

  /** The file's languages, or one empty tag if it names none. */
  private final List<String> languages;

  /** Each text below is a list, with an item for each language. */
  private final List<String> title;

  private final List<List<String>> questions = new ArrayList<>();
  private final List<List<List<String>>> options = new ArrayList<>();
  private final List<QuestionRule> rules = new ArrayList<>();

  private final List<List<TomlTable>> optionTables = new ArrayList<>();
  private final List<Integer> inRandomOrder = new ArrayList<>();
  private final List<TomlTable> tables;

  BallotPaper(TomlTable top) {
    this.top = top;
    languages = top.has("languages") ? top.texts("languages") : List.of("");
    title = top.translated("title", languages);
    if (top.has("questions") && top.has("question")) {
      throw top.wrong("questions", "cannot go with [[question]]. Give one or the other.");
    }
    tables = top.has("question") ? top.tables("question", QUESTION) : top.items("questions", ITEM);
    tables.forEach(this::read);
    // Every command refuses wrong words, but only those that show the pictures need their files.
    var _ = UnsignedWords.read(languages, top, tables, optionTables, (_, _) -> null);
    for (int q = 0; q < questions.size(); q++) {
      if (questions.get(q).size() < languages.size()) {
        throw new IllegalArgumentException(
            "question %d needs its text in each language, as in { %s = \"...\", %s = \"...\" }."
                .formatted(q + 1, languages.get(0), languages.get(1)));
      }
    }
  }

  /** The words in the first language, which the definition itself holds. */
  Wording own() {
    return wording(0);
  }

  /** One for each language, as are the explanations. */
  List<Wording> wordings() {
    return IntStream.range(0, languages.size()).mapToObj(this::wording).toList();
  }

  /** The pictures' paths are relative to the election file. */
  List<Explanations> explanations(Path file) {
    return UnsignedWords.read(
        languages, top, tables, optionTables, UnsignedWords.picturesBeside(file));
  }

  /** Each question's table. */
  List<TomlTable> tables() {
    return tables;
  }

  /** Adds the rules, quorum and translations to a definition's terms. */
  Terms addTo(Terms others, int members) {
    Terms terms = others;
    if (!BallotLayout.ofElection(rules).equals(BallotLayout.plain(rules.size()))) {
      terms = terms.with(Term.QUESTION_RULES, List.copyOf(rules));
    }
    if (!inRandomOrder.isEmpty()) {
      terms = terms.with(Term.RANDOM_ORDER, List.copyOf(inRandomOrder));
    }
    if (top.has("quorum") || top.has("quorum_by")) {
      terms = withQuorum(terms, members);
    }
    if (top.has("languages")) {
      List<Wording> translations = wordings().subList(1, languages.size());
      terms = terms.with(Term.LANGUAGES, new Languages(languages.get(0), translations));
    }
    return terms;
  }

  private void read(TomlTable question) {
    questions.add(question.translated("text", languages));
    CountingMethod method = MethodSettings.method(question);
    Majority majority = majority(question);
    if (!question.has("options")) {
      for (String setting : List.of("choose", "random_order")) {
        if (question.has(setting)) {
          throw question.wrong(setting, "needs options, as in options = [\"A\", \"B\", \"C\"].");
        }
      }
      if (majority.equals(Majority.PLURALITY)) {
        throw question.wrong("majority", "can be \"plurality\" only among options.");
      }
      options.add(List.of());
      optionTables.add(List.of());
      rules.add(QuestionRule.yesOrNo(question.flag("abstain"), majority));
      return;
    }
    if (question.has("abstain") && !question.flag("abstain")) {
      throw question.wrong("abstain", "cannot be false with options: a member may choose none.");
    }
    optionTables.add(question.items("options", OPTION));
    List<List<String>> own =
        optionTables.getLast().stream().map(item -> item.translated("text", languages)).toList();
    String places = method == CountingMethod.VOTES ? "choose" : "places";
    int choose = question.number(places, 1);
    if (choose < 1 || choose > own.size()) {
      throw question.wrong(places, "must be from 1 to " + own.size() + ".");
    }
    if (own.size() == 1 && method == CountingMethod.VOTES) {
      readUnopposed(own.getFirst(), majority);
      return;
    }
    // Random order takes away the gain of standing first, which was not measured here. Off, since
    // rules often fix the order. Set it for candidates. See journal/presentation.md.
    if (question.flag("random_order")) {
      inRandomOrder.add(rules.size());
    }
    int topScore = MethodSettings.topScore(question, method);
    options.add(own);
    try {
      rules.add(
          method == CountingMethod.VOTES
              ? QuestionRule.among(allIn(0, own), choose, majority)
              : QuestionRule.counted(method, allIn(0, own), choose, topScore));
    } catch (IllegalArgumentException e) {
      throw question.wrong("options", "are wrong: " + e.getMessage() + ".");
    }
  }

  /** Her name joins the question. Against her stands only no, so a plurality is more than half. */
  private void readUnopposed(List<String> name, Majority majority) {
    List<String> office = questions.removeLast();
    questions.add(
        IntStream.range(0, office.size())
            .mapToObj(
                k ->
                    office.get(k)
                        + (office.get(k).matches("(?s).*[?:.!]") ? " " : ": ")
                        + in(k, name))
            .toList());
    options.add(List.of());
    rules.add(
        QuestionRule.soleCandidate(
            majority.equals(Majority.PLURALITY) ? Majority.MORE_THAN_HALF : majority));
  }

  private static Majority majority(TomlTable question) {
    String text = question.has("majority") ? question.shown("majority") : "more than half";
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "more than half" -> Majority.MORE_THAN_HALF;
      case "plurality" -> Majority.PLURALITY;
      default ->
          share(text)
              .orElseThrow(
                  () ->
                      question.wrong(
                          "majority",
                          "must be a share above 0 and up to 1, in quotes, such as \"2/3\", \"60%\" or"
                              + " \"more than 2/3\", or among options \"plurality\"."));
    };
  }

  /** Where ballots differ in weight, a quorum could mean either, so the file must say which. */
  private Terms withQuorum(Terms terms, int members) {
    Sections all = terms.get(Term.SECTIONS).orElse(null);
    boolean weighted = all != null && all.isWeighted();
    String by = top.has("quorum_by") ? top.text("quorum_by") : weighted ? "" : "ballots";
    if (all == null || by.equals("ballots")) {
      return terms.with(Term.QUORUM, (int) quorum("a number of ballots", members, "the members"));
    }
    if (!by.equals("weight")) {
      throw top.wrong("quorum_by", "must say what the quorum counts: \"ballots\" or \"weight\".");
    }
    long weight = quorum("a weight", all.membersWeight(), "the members' weight");
    return terms.with(
        Term.SECTIONS,
        new Sections(all.minimum(), all.papers(), all.sections(), all.bands(), weight));
  }

  /** A number, or a share of the whole, which is rounded up. */
  private long quorum(String unit, long whole, String wholeInWords) {
    String text = top.shown("quorum");
    long least =
        text.matches("[0-9]{1,18}")
            ? Long.parseLong(text)
            : share(text).map(share -> share.leastOf(whole)).orElse(0L);
    if (least < 1 || least > whole) {
      throw top.wrong(
          "quorum",
          "must be %s from 1 to %d, or a share of %s such as \"1/10\" or \"25%%\"."
              .formatted(unit, whole, wholeInWords));
    }
    return least;
  }

  private static Optional<Majority> share(String text) {
    Matcher parts = SHARE.matcher(text.toLowerCase(Locale.ROOT));
    if (!parts.matches()) {
      return Optional.empty();
    }
    String percent = parts.group("percent");
    int above =
        percent == null
            ? Integer.parseInt(parts.group("above"))
            : new BigDecimal(percent).movePointRight(2).intValueExact();
    int below = percent == null ? Integer.parseInt(parts.group("below")) : 10_000;
    boolean inclusive = !"more than ".equals(parts.group("bound"));
    if (above == 0 || above > below || (above == below && !inclusive)) {
      return Optional.empty();
    }
    int common = BigInteger.valueOf(above).gcd(BigInteger.valueOf(below)).intValue();
    return Optional.of(new Majority(above / common, below / common, inclusive));
  }

  private Wording wording(int k) {
    return new Wording(
        languages.get(k),
        in(k, title),
        allIn(k, questions),
        options.stream().map(own -> allIn(k, own)).toList());
  }

  /** A text that is given once, such as a person's name, serves every language. */
  static String in(int language, List<String> text) {
    return text.get(text.size() == 1 ? 0 : language);
  }

  private static List<String> allIn(int language, List<List<String>> texts) {
    return texts.stream().map(text -> in(language, text)).toList();
  }
}
