package org.quorate.audit;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Sections;
import org.quorate.protocol.definition.Sections.Band;
import org.quorate.protocol.definition.Sections.Section;

/** B2073. All answer question 1, and only the Isles question 2. A group needs three ballots. */
class FewBallotsTest {
  private static final int NORTH = 0;
  private static final int HEAVY_NORTH = 1;
  private static final int ISLES = 2;

  private static Definition plain;
  private static Definition regions;

  @BeforeAll
  static void defineBoth(@TempDir Path dir) throws IOException {
    plain = define(election(), dir.resolve("plain"));
    Sections sections =
        new Sections(
            3,
            List.of(1, 1),
            List.of(new Section("North", List.of(0)), new Section("Isles", List.of(0, 1))),
            List.of(
                new Band(0, 1, 10, 0, false),
                new Band(0, 50, 10, 0, false),
                new Band(1, 1, 10, 0, false)),
            0);
    regions = define(election().sections(sections), dir.resolve("regions"));
  }

  private static LocalElection.Builder election() {
    return LocalElection.offline(2, 4).members(30).questions(List.of("Merge?", "A ferry?"));
  }

  private static Definition define(LocalElection.Builder election, Path dir) throws IOException {
    return election.create(Files.createDirectory(dir)).folder().manifest().definition();
  }

  private static List<Integer> inTotal(Definition definition, Map<Integer, Long> ballots) {
    return FewBallots.of(definition, ballots, null, null).total();
  }

  @Test
  void aSectionsOwnQuestionIsNamedThoughTheSectionIsMerged() {
    assertEquals(List.of(2), inTotal(regions, Map.of(NORTH, 9L, ISLES, 1L)));
    assertEquals(List.of(2), inTotal(regions, Map.of(NORTH, 9L, ISLES, 2L)));
    assertEquals(List.of(), inTotal(regions, Map.of(NORTH, 9L, ISLES, 3L)));
    assertEquals(List.of(), inTotal(regions, Map.of(NORTH, 9L)));
  }

  @Test
  void aRareWeightIsNamedAmongManyBallots() {
    assertEquals(List.of(1), inTotal(regions, Map.of(NORTH, 9L, HEAVY_NORTH, 1L, ISLES, 9L)));
  }

  @Test
  void withNoMinimumASoleBallotIsStillNamed() {
    assertEquals(List.of(1, 2), inTotal(plain, Map.of(0, 1L)));
    assertEquals(List.of(), inTotal(plain, Map.of(0, 2L)));
  }
}
