package org.quorate.voter.terminal;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.quorate.voter.terminal.Evidence.Fact;
import org.quorate.voter.terminal.Evidence.Source;
import org.quorate.voter.terminal.Evidence.Whose;

class ToldTest {
  @Test
  void everyCaseOfTheTableIsToldAsItSays() throws IOException {
    List<String> cases =
        Files.readAllLines(Path.of("../testdata/told/cases.txt")).stream()
            .filter(line -> !line.startsWith("#") && line.contains("->"))
            .toList();
    assertTrue(cases.size() > 50);
    for (String line : cases) {
      String[] sides = line.split("->", 2);
      Told told = Told.of(evidence(constants(sides[0])));
      String source = told.source() == null ? "" : " " + told.source();
      assertEquals(
          constants(sides[1]), told.kind() + source + (told.unused() ? " UNUSED" : ""), line);
    }
  }

  private static String constants(String words) {
    return words.strip().toUpperCase(Locale.ROOT).replace('-', '_');
  }

  private static Evidence evidence(String words) {
    Map<Source, Whose> ballots = new EnumMap<>(Source.class);
    Set<Fact> facts = EnumSet.noneOf(Fact.class);
    Whose made = null;
    for (String word : words.split(" ", -1)) {
      String[] parts = word.split("=", 2);
      if (parts[0].equals("MADE")) {
        made = Whose.valueOf(parts[1]);
      } else if (parts.length == 2) {
        ballots.put(Source.valueOf(parts[0]), Whose.valueOf(parts[1]));
      } else if (!word.isEmpty()) {
        facts.add(Fact.valueOf(word));
      }
    }
    return new Evidence(ballots, made, facts);
  }
}
