package org.quorate.protocol.lights;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.quorate.lab.fixture.memory.Rehearsal;

final class LightViewTest {
  private static final Rehearsal ELECTION = Rehearsal.create(2);
  private static final List<Integer> ALL = List.of(1, 2, 3, 4, 5, 6, 7);

  private final Map<Integer, List<Integer>> servers = new HashMap<>();
  private LightView view = viewAt(0);
  private LightFile file = LightFile.of(List.of(), "");

  static Stream<Arguments> cases() throws IOException {
    String script = Files.readString(Path.of("../testdata/vectors/lights/view.txt"));
    return Stream.of(script.split("\ncase ", -1))
        .skip(1)
        .map(text -> text.strip().lines().toList())
        .map(lines -> Arguments.of(lines.getFirst(), lines.subList(1, lines.size())));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("cases")
  void givesEachAnswerOfTheScript(String name, List<String> lines) {
    for (String line : lines) {
      String[] words = line.split(" ", -1);
      switch (words[0]) {
        case "place" -> view = viewAt(Double.parseDouble(words[1]));
        case "servers" -> servers.put(Integer.parseInt(words[1]), numbers(words[2]));
        case "read" -> read(Long.parseLong(words[1]), Long.parseLong(words[2]), line);
        case "checked" -> assertEquals(words[2], shown(file.isChecked()), name + ": " + line);
        default -> assertEquals(words[words.length - 1], shown(ask(words)), name + ": " + line);
      }
    }
  }

  /** The honest ones' clocks agree, and none of them finds another silent. */
  @Test
  void whateverThreeLiarsSignSheHasAnHonestChoiceAndWaitsAtMostTwiceWhatHonestOnesAsk() {
    Random random = new Random(1);
    long time = 1_000_000;
    for (int run = 0; run < 20_000; run++) {
      List<Integer> order = new ArrayList<>(ALL);
      Collections.shuffle(order, random);
      List<Integer> honest = List.copyOf(order.subList(0, 4));
      List<Light> lights = new ArrayList<>();
      for (int j : ALL) {
        boolean lies = !honest.contains(j);
        if (!lies || random.nextInt(4) > 0) {
          lights.add(drawn(j, lies, time, random));
        }
      }
      List<Light> honestLights =
          lights.stream().filter(l -> honest.contains(l.authority())).toList();
      var waits = honestLights.stream().mapToInt(Light::waitMs).summaryStatistics();
      int behind = honestLights.stream().mapToInt(Light::behind).max().orElseThrow();
      Collections.shuffle(order, random);
      view = viewAt(random.nextDouble());
      view.take(LightFile.of(lights, ""), 0);

      String what = lights.toString();
      assertEquals(time, view.time(0).orElseThrow(), what);
      assertTrue(
          view.provenWait(0) >= waits.getMin() && view.provenWait(0) <= waits.getMax(), what);
      assertFalse(view.isClosed(0) || ALL.stream().anyMatch(j -> view.isOut(j, 0)), what);
      assertFalse(Collections.disjoint(view.usable(order, 0), honest), what);
      assertTrue(view.called(order, -2L * behind, 0).isPresent(), what);
    }
  }

  private static Light drawn(int authority, boolean lies, long time, Random random) {
    int scale = 1 << random.nextInt(lies ? 28 : 18);
    return new Light(
        authority,
        1,
        lies ? Math.max(0, time + random.nextInt(-scale, scale)) : time,
        random.nextInt(scale),
        random.nextBoolean() ? 0 : random.nextInt(scale),
        0,
        ALL.stream().filter(_ -> lies && random.nextBoolean()).toList(),
        0,
        lies,
        false);
  }

  private LightView viewAt(double place) {
    return new LightView(4, place, j -> servers.getOrDefault(j, List.of(1)));
  }

  private Object ask(String[] words) {
    long now = Long.parseLong(words[0]);
    return switch (words[1]) {
      case "fresh" -> view.isFresh(now);
      case "time" -> view.time(now).stream().boxed().toList();
      case "wait" -> view.provenWait(now);
      case "agreed-wait" -> view.agreedWait(now);
      case "quiet" -> view.isQuiet(now);
      case "closed" -> view.isClosed(now);
      case "usable" -> view.usable(numbers(words[2]), now);
      case "called" ->
          view.called(numbers(words[2]), Long.parseLong(words[4]), now).stream().boxed().toList();
      default -> askAbout(Integer.parseInt(words[2]), words, now);
    };
  }

  private Object askAbout(int number, String[] words, long now) {
    return switch (words[1]) {
      case "board" -> view.provenBoard(number, now);
      case "deadline" -> view.deadline(number, now);
      case "out" -> view.isOut(number, now);
      case "server" -> view.server(number, now);
      case "cast-name" -> view.hasCastName(number, now);
      case "lit" -> view.isLit(number, Integer.parseInt(words[3]), now);
      case "line" -> view.line(number, Integer.parseInt(words[3]), now);
      case "wait-at" -> view.waitAt(number, Integer.parseInt(words[3]), now);
      default -> throw new AssertionError("no such question: " + words[1]);
    };
  }

  private static String shown(Object answer) {
    return switch (answer) {
      case Boolean yes -> yes ? "yes" : "no";
      case List<?> all when all.isEmpty() -> "none";
      case List<?> all -> all.stream().map(Object::toString).collect(Collectors.joining(","));
      default -> answer.toString();
    };
  }

  private void read(long now, long time, String line) {
    List<Light> lights =
        Stream.of(line.split(" \\| ", -1)).skip(1).flatMap(item -> lights(item, time)).toList();
    file =
        LightFile.decode(ELECTION.manifest(), LightFile.of(lights, "").encode(ELECTION.manifest()));
    view.take(file, now);
  }

  private static Stream<Light> lights(String item, long time) {
    String[] words = item.split(" ", -1);
    Map<String, String> fields =
        Arrays.stream(words, 1, words.length)
            .map(word -> word.split("=", -1))
            .collect(Collectors.toMap(pair -> pair[0], pair -> pair[pair.length - 1]));
    String[] server = words[0].split("\\.", -1);
    List<Integer> range = numbers(server[0].replace('-', ','));
    return IntStream.rangeClosed(range.getFirst(), range.getLast())
        .mapToObj(
            j ->
                new Light(
                        j,
                        server.length == 1 ? 1 : Integer.parseInt(server[1]),
                        Long.parseLong(fields.getOrDefault("time", Long.toString(time))),
                        Integer.parseInt(fields.getOrDefault("line", "0")),
                        Integer.parseInt(fields.getOrDefault("behind", "0")),
                        Integer.parseInt(fields.getOrDefault("board", "0")),
                        numbers(fields.getOrDefault("silent", "")),
                        Long.parseLong(fields.getOrDefault("deadline", "0")),
                        fields.containsKey("closed"),
                        fields.containsKey("quiet"))
                    .withCastName(fields.containsKey("cast-name"))
                    .signed(
                        ELECTION.manifest(),
                        ELECTION.secrets(fields.containsKey("forged") ? j % 7 + 1 : j)));
  }

  private static List<Integer> numbers(String list) {
    return list.isEmpty()
        ? List.of()
        : Stream.of(list.split(",", -1)).map(Integer::valueOf).toList();
  }
}
