package org.quorate.results;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.definition.CountingMethod;
import org.quorate.protocol.definition.Majority;
import org.quorate.protocol.definition.QuestionCount;
import org.quorate.protocol.definition.QuestionCount.Decision;
import org.quorate.protocol.definition.QuestionRule;
import org.quorate.protocol.definition.Sections;
import org.quorate.protocol.definition.Wording;

/**
 * One question in the result files. It has either yes, no and a decision, or options.
 *
 * @param translations the text in each further language, if there are any
 * @param cast the weight of the ballots that hold it, abstentions and spoilt papers included
 * @param spoilt the weight of the spoilt papers, which the JSON has only if there is any
 * @param method null unless members score or rank the options
 * @param table with a method, as in {@link QuestionCount}
 * @param sections the names of those that were asked it, or null if all were
 * @param unopposed true if its yes and no are to a sole candidate, and otherwise null
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record QuestionResult(
    int number,
    String text,
    @Nullable Map<String, String> translations,
    @Nullable Long yes,
    @Nullable Long no,
    long abstain,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY) long spoilt,
    @Nullable Boolean carried,
    @Nullable Decision decision,
    @Nullable List<Option> options,
    @Nullable Integer choose,
    boolean mayAbstain,
    Majority majority,
    long cast,
    @Nullable CountingMethod method,
    @Nullable Integer topScore,
    @Nullable List<List<Long>> table,
    @Nullable List<String> sections,
    @Nullable Boolean unopposed) {

  /** One of a question's options. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Option(
      String text,
      @Nullable Map<String, String> translations,
      long votes,
      boolean carried,
      Decision decision) {}

  /** The result of question q, counting from 0. */
  static QuestionResult of(int q, List<Wording> wordings, QuestionCount count, Sections all) {
    List<String> asked =
        IntStream.range(0, all.sections().size())
            .filter(s -> all.asks(s, q))
            .mapToObj(all::name)
            .toList();
    QuestionRule rule = count.rule();
    List<Option> options = new ArrayList<>();
    for (String text : rule.options()) {
      int o = options.size();
      Decision decision = count.decisions().get(o);
      Map<String, String> translations = translations(wordings, w -> w.options().get(q).get(o));
      options.add(
          new Option(
              text, translations, count.votes().get(o), decision == Decision.CARRIED, decision));
    }
    boolean motion = options.isEmpty();
    return new QuestionResult(
        q + 1,
        wordings.getFirst().questions().get(q),
        translations(wordings, wording -> wording.questions().get(q)),
        motion ? count.votes().get(0) : null,
        motion ? count.votes().get(1) : null,
        count.abstain(),
        count.spoilt(),
        motion ? count.decisions().getFirst() == Decision.CARRIED : null,
        motion ? count.decisions().getFirst() : null,
        motion ? null : options,
        motion ? null : rule.choose(),
        rule.abstain(),
        rule.majority(),
        count.cast(),
        rule.method() == CountingMethod.VOTES ? null : rule.method(),
        rule.topScore() == 0 ? null : rule.topScore(),
        count.table().isEmpty() ? null : count.table(),
        asked.size() == all.sections().size() ? null : asked,
        rule.unopposed() ? true : null);
  }

  /** The same figures, in one form for every kind of question. */
  public QuestionCount count() {
    if (options == null || choose == null) {
      return new QuestionCount(
          unopposed == null
              ? QuestionRule.yesOrNo(mayAbstain, majority)
              : QuestionRule.soleCandidate(majority),
          List.of(Objects.requireNonNull(yes), Objects.requireNonNull(no)),
          cast - abstain - spoilt,
          abstain,
          List.of(Objects.requireNonNull(decision)),
          List.of(),
          spoilt);
    }
    List<String> texts = options.stream().map(Option::text).toList();
    return new QuestionCount(
        method == null
            ? QuestionRule.among(texts, choose, majority)
            : QuestionRule.counted(method, texts, choose, Objects.requireNonNullElse(topScore, 0)),
        options.stream().map(Option::votes).toList(),
        cast - abstain - spoilt,
        abstain,
        options.stream().map(Option::decision).toList(),
        Objects.requireNonNullElse(table, List.of()),
        spoilt);
  }

  static @Nullable Map<String, String> translations(
      List<Wording> wordings, Function<Wording, String> text) {
    Map<String, String> all = new LinkedHashMap<>();
    wordings.stream().skip(1).forEach(wording -> all.put(wording.language(), text.apply(wording)));
    return all.isEmpty() ? null : all;
  }
}
