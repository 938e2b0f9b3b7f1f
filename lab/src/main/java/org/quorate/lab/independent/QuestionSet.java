package org.quorate.lab.independent;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** The questions of an election: what members answer, and what the result must then say. */
record QuestionSet(List<Item> items) {
  /** A motion has no options. Its majority is more than half, or else at least two thirds. */
  record Item(int options, int choose, boolean abstain, boolean twoThirds) {
    int boxes() {
      return options > 0 ? options : abstain ? 2 : 1;
    }

    /** Where she may mark several boxes, abstaining is an answer of its own. */
    int answers() {
      return boxes() + (choose > 1 ? 1 : 0);
    }

    boolean carries(long votes, long voting) {
      return votes > 0 && (twoThirds ? 3 * votes >= 2 * voting : 2 * votes > voting);
    }
  }

  private static final Item MOTION = new Item(0, 1, false, false);

  static final QuestionSet PLAIN = new QuestionSet(Collections.nCopies(18, MOTION));
  static final QuestionSet MIXED =
      new QuestionSet(
          List.of(
              MOTION,
              new Item(0, 1, true, false),
              new Item(3, 1, true, false),
              new Item(0, 1, true, true),
              new Item(5, 2, true, false),
              new Item(7, 5, true, false),
              new Item(0, 1, false, true)));

  String toml() {
    StringBuilder toml = new StringBuilder();
    for (int q = 0; q < items.size(); q++) {
      Item item = items.get(q);
      toml.append("[[question]]\ntext = 'Question %d'\n".formatted(q + 1));
      if (item.options > 0) {
        var names = IntStream.range(0, item.options).mapToObj(o -> "'Option " + o + "'").toList();
        toml.append("options = %s\nchoose = %d\n".formatted(names, item.choose));
      } else if (item.abstain) {
        toml.append("abstain = true\n");
      }
      toml.append(item.twoThirds ? "majority = '2/3'\n" : "");
    }
    return toml.toString();
  }

  int answers() {
    return items.stream().mapToInt(Item::answers).sum();
  }

  /** One member's answers. Earlier boxes are the more popular, so that no two counts are alike. */
  boolean[] draw(RandomGenerator random) {
    boolean[] answers = new boolean[answers()];
    int first = 0;
    for (Item item : items) {
      int boxes = item.boxes();
      if (!item.abstain) {
        answers[first] = random.nextInt(answers.length + 1) <= first;
      } else if (random.nextInt(6) > 0) {
        for (int marks = 1 + random.nextInt(item.choose); marks > 0; marks--) {
          answers[first + random.ints(2, 0, boxes).min().orElseThrow()] = true;
        }
      } else if (item.choose > 1) {
        answers[first + boxes] = true;
      }
      first += item.answers();
    }
    return answers;
  }

  /** Compares the questions of result.json with the members' own answers. */
  void checkReport(JsonNode questions, long[] counts, long ballots, Consumer<String> wrong) {
    int first = 0;
    for (int q = 0; q < items.size(); q++) {
      Item item = items.get(q);
      long[] votes = Arrays.copyOfRange(counts, first, first + item.boxes());
      long abstain =
          item.choose > 1
              ? counts[first + item.boxes()]
              : item.abstain ? ballots - Arrays.stream(votes).sum() : 0;
      long voting = ballots - abstain;
      Map<String, Object> right = new TreeMap<>();
      right.put("/abstain", abstain);
      if (item.options == 0) {
        right.put("/yes", votes[0]);
        right.put("/no", voting - votes[0]);
        right.put("/carried", item.carries(votes[0], voting));
      }
      for (int o = 0; o < item.options; o++) {
        long own = votes[o];
        boolean placed = Arrays.stream(votes).filter(other -> other >= own).count() <= item.choose;
        right.put("/options/" + o + "/votes", own);
        right.put("/options/" + o + "/carried", placed && item.carries(own, voting));
      }
      for (var field : right.entrySet()) {
        String told = questions.path(q).at(field.getKey()).toString();
        if (!told.equals(field.getValue().toString())) {
          wrong.accept(
              "result.json has %s in question %d, against %s".formatted(told, q + 1, field));
        }
      }
      first += item.answers();
    }
  }
}
