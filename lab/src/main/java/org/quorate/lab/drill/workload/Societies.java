package org.quorate.lab.drill.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.quorate.protocol.definition.Sections;
import tools.jackson.databind.JsonNode;

/**
 * A workload's sections, which all answer every question.
 *
 * @param zipf the k-th section's size goes as 1 / k^zipf
 * @param weights rising; in each section, each has a tenth of the members of the one before
 */
public record Societies(int count, double zipf, List<Integer> weights, int minimumGroup) {
  private static final int MAX_WEIGHTS = 8;

  static Societies read(JsonFields f) {
    return new Societies(
        (int) f.integer("count", 1, Sections.MAX_SECTIONS),
        f.numberOrZero("zipf", 100),
        f.list("weights", 1, MAX_WEIGHTS, Societies::weight),
        (int) f.integer("minimum_group", 1, Integer.MAX_VALUE));
  }

  private static int weight(JsonNode node) {
    if (!node.isInt() || node.asInt() < 1) {
      throw new IllegalArgumentException("a weight must be a whole number from 1");
    }
    return node.asInt();
  }

  Sections of(int members, int questions) {
    if (members < count) {
      throw new IllegalArgumentException("there are more sections than members");
    }
    double shares =
        IntStream.rangeClosed(1, count).mapToDouble(k -> StrictMath.pow(k, -zipf)).sum();
    int[] sizes =
        IntStream.rangeClosed(1, count)
            .map(k -> 1 + (int) ((members - count) * StrictMath.pow(k, -zipf) / shares))
            .toArray();
    sizes[0] += members - IntStream.of(sizes).sum();
    List<Sections.Band> bands = new ArrayList<>();
    for (int section = 0; section < count; section++) {
      int left = sizes[section];
      for (int w = 0; left > 0; w++) {
        int heavier = w + 1 < weights.size() ? left / 10 : 0;
        bands.add(new Sections.Band(section, weights.get(w), left - heavier, 0, false));
        left = heavier;
      }
    }
    return new Sections(
        minimumGroup,
        List.of(questions),
        IntStream.rangeClosed(1, count)
            .mapToObj(k -> new Sections.Section("Society " + k, List.of(0)))
            .toList(),
        bands,
        0);
  }
}
