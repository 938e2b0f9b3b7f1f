package org.quorate.audit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Sections;

/**
 * Where a result's figures can show how a few members voted: for each table of figures, the numbers
 * of the questions on which some weight has fewer ballots than the minimum of a group, or only one.
 *
 * @param online empty in an election without paper
 * @param groups in the order of {@link Breakdown#groups}
 */
public record FewBallots(
    List<Integer> total, List<Integer> online, List<Integer> paper, List<List<Integer>> groups) {
  public static final FewBallots NONE = new FewBallots(List.of(), List.of(), List.of(), List.of());

  /** From the number of online ballots in each band that has any. */
  public static FewBallots of(
      Definition definition,
      Map<Integer, Long> online,
      @Nullable Breakdown breakdown,
      @Nullable PaperResult posted) {
    Map<Integer, Long> paper = posted == null ? Map.of() : posted.byBand();
    List<Integer> withheld = posted == null ? List.of() : posted.withheld();
    Map<Integer, Long> both = new HashMap<>(online);
    paper.forEach((band, count) -> both.merge(band, count, Long::sum));
    List<Integer> fewOnline = questions(definition, online, List.of());

    // A total whose paper is withheld has the online figures.
    List<Integer> total = new ArrayList<>(questions(definition, both, withheld));
    fewOnline.stream().filter(withheld::contains).forEach(total::add);

    var onlineByName = bySection(definition.sections(), online);
    var paperByName = bySection(definition.sections(), paper);
    List<List<Integer>> groups = new ArrayList<>();
    for (Breakdown.Opened group :
        breakdown == null ? List.<Breakdown.Opened>of() : breakdown.groups()) {
      boolean onPaper = Breakdown.ON_PAPER.equals(group.channel());
      Map<Integer, Long> own = new HashMap<>();
      for (String name : group.sections()) {
        own.putAll((onPaper ? paperByName : onlineByName).getOrDefault(name, Map.of()));
      }
      groups.add(questions(definition, own, onPaper ? withheld : List.of()));
    }
    return new FewBallots(
        total.stream().sorted().toList(),
        posted == null ? List.of() : fewOnline,
        questions(definition, paper, withheld),
        groups);
  }

  /** Those of a group, which counts from 0. */
  public List<Integer> inGroup(int group) {
    return group < groups.size() ? groups.get(group) : List.of();
  }

  private static Map<String, Map<Integer, Long>> bySection(
      Sections sections, Map<Integer, Long> byBand) {
    Map<String, Map<Integer, Long>> all = new HashMap<>();
    byBand.forEach(
        (band, count) ->
            all.computeIfAbsent(
                    sections.name(sections.bands().get(band).section()), _ -> new HashMap<>())
                .put(band, count));
    return all;
  }

  private static List<Integer> questions(
      Definition definition, Map<Integer, Long> byBand, List<Integer> withheld) {
    Sections sections = definition.sections();
    int enough = definition.fewestHidden();
    return IntStream.rangeClosed(1, definition.questions().size())
        .filter(number -> !withheld.contains(number))
        .filter(
            number ->
                sections.byWeight(number - 1, byBand).values().stream().anyMatch(n -> n < enough))
        .boxed()
        .toList();
  }
}
