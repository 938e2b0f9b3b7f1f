package org.quorate.desk.prepare;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.protocol.definition.Majority;
import org.quorate.protocol.definition.QuestionCount;
import org.quorate.protocol.definition.QuestionRule;
import org.quorate.results.QuestionResult;

class RunOffTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # votes         | seats | majority  | quorate | who stands | places | needed
          40 20 40        | 1     | plurality | true    | AC         | 1      | true
          25 40 35        | 1     | plurality | true    | BC         | 1      | false
          25 40 35        | 1     | half      | true    | BC         | 1      | true
          40 25 25 10     | 1     | half      | true    | ABC        | 1      | true
          50 0 50         | 1     | half      | true    | AC         | 1      | true
          70 40 40 10     | 2     | plurality | true    | BC         | 1      | true
          70 45 40 30 10  | 2     | half      | true    | BC         | 1      | true
          45 44 40 30 10  | 2     | half      | true    | ABCD       | 2      | true
          60 30 10        | 1     | plurality | false   | ABC        | 1      | true
          """)
  void whoStandsAgain(
      String votes,
      int seats,
      String majority,
      boolean quorate,
      String who,
      int places,
      boolean needed) {
    List<Long> counts = new ArrayList<>(Stream.of(votes.split(" ")).map(Long::valueOf).toList());
    List<String> names =
        IntStream.range(0, counts.size()).mapToObj(o -> Character.toString('A' + o)).toList();
    Majority needs = majority.equals("half") ? Majority.MORE_THAN_HALF : Majority.PLURALITY;
    counts.add(0L);
    QuestionCount count =
        QuestionCount.of(QuestionRule.among(names, seats, needs), 100, counts, quorate);
    List<QuestionResult.Option> options =
        IntStream.range(0, names.size())
            .mapToObj(
                o ->
                    new QuestionResult.Option(
                        names.get(o),
                        null,
                        counts.get(o),
                        count.decisions().get(o) == QuestionCount.Decision.CARRIED,
                        count.decisions().get(o)))
            .toList();
    RunOff runOff =
        RunOff.of(
                new QuestionResult(
                    1, "Who?", null, null, null, 0, 0, null, null, options, seats, true, needs, 100,
                    null, null, null, null, null))
            .orElseThrow();
    assertEquals(
        List.of(who, places, needed),
        List.of(String.join("", runOff.names()), runOff.places(), runOff.isNeeded()));
  }
}
