package org.quorate.lab.crowd;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.quorate.lab.crowd.Runs.assertAtMost;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.quorate.lab.crowd.Counts.Count;

/** Lies that are aimed at how a sealer judges the other authorities. All times are virtual. */
@Tag("simulator")
final class OneLiarTest {
  @Test
  void anAuthorityThatListsManyServersWhichTakeTurnsStopsNobody() {
    Setting setting = Runs.small().arrive(20, 0).arrive(10, 50).window("all", 0, 100);
    setting.reading = 0;
    setting.patience = 30_000;
    setting.at(0, crowd -> IntStream.range(0, 6).forEach(_ -> crowd.doubleServers(7)));
    CrowdFigures run = Crowd.run(setting.at(0, crowd -> crowd.tell(7, AuthorityLie.TAKES_TURNS)));
    assertEquals(0, run.lost());
    assertEquals(0, run.count(Count.HEALTHY_ABSENT_SLOTS));
  }

  @Test
  void anAuthorityThatSparesWhatLooksLikeATrialIsFoundOutAllTheSame() {
    Setting setting = Runs.small().arrive(20, 0.3 * Runs.small().capacity()).window("late", 10, 20);
    setting.reading = 0;
    setting.patience = 30_000;
    CrowdFigures run = Crowd.run(setting.at(0, crowd -> crowd.tell(7, AuthorityLie.SPARES_TRIALS)));
    assertAtMost(1_000, run.waited("late", 0.99));
    assertEquals(0, run.lost());
  }
}
