package org.quorate.protocol.paper;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.quorate.group.Point;
import org.quorate.group.VerifyingKey;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.PaperVoting;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.Sections;
import org.quorate.protocol.definition.Term;

class PaperPrivacyTest {
  private static final Definition PLAIN =
      Rehearsal.create(new Parameters(3, 2, BallotLayout.plain(3), 1, 600, 3), new Random(1))
          .manifest()
          .definition();

  /**
   * The online groups are the log's, and share no ballot with these. So no difference is smaller.
   */
  @Test
  void everyPublishedPaperFigureCoversEnoughBallotsOfEachWeight() {
    Random random = new Random(41);
    int withheld = 0;
    int shown = 0;
    for (int round = 0; round < 500; round++) {
      int minimum = 2 + random.nextInt(6);
      List<Sections.Section> sections = new ArrayList<>();
      List<Sections.Band> bands = new ArrayList<>();
      Map<Integer, Long> ballots = new TreeMap<>();
      for (int s = 0; s < 10; s++) {
        sections.add(
            new Sections.Section("S" + s, List.of(0, s < 2 ? 1 + s : 1 + random.nextInt(2))));
        for (int weight : List.of(1, 7)) {
          if (random.nextInt(weight + 1) == 0) {
            ballots.put(bands.size(), 1L + random.nextInt(9));
          }
          bands.add(new Sections.Band(s, weight, 30, 0, false));
        }
      }
      PaperGroups groups =
          new PaperGroups(
              PLAIN
                  .with(Term.SECTIONS, new Sections(minimum, List.of(1, 1, 1), sections, bands, 0))
                  .with(
                      Term.PAPER_VOTING,
                      new PaperVoting(VerifyingKey.of(Point.BASE), minimum, PaperVoting.VERSION)),
              ballots);
      assertEquals(ballots.values().stream().mapToLong(Long::longValue).sum(), groups.ballots());
      for (int q : List.of(0, 1, 2)) {
        List<PaperGroups.Pile> holding =
            groups.piles().stream().filter(pile -> pile.asked().get(q) > 0).toList();
        assertEquals(
            holding.stream().anyMatch(pile -> pile.asked().get(q) < minimum), groups.isWithheld(q));
        if (groups.isWithheld(q)) {
          assertEquals(1, holding.stream().map(PaperGroups.Pile::group).distinct().count());
          withheld++;
        } else {
          shown++;
        }
      }
    }
    assertTrue(withheld > 100 && shown > 100, withheld + " and " + shown);
  }
}
