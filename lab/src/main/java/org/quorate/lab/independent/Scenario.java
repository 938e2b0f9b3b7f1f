package org.quorate.lab.independent;

import java.time.Duration;
import java.util.List;

/**
 * An election with 7 authorities, of which any 4 count, and what happens to it under load.
 *
 * @param open the time from the opening to the deadline
 * @param script runs from the first receipts until the election is closed
 */
record Scenario(
    String name,
    int replicas,
    QuestionSet paper,
    Duration open,
    boolean falseClocks,
    Script script) {
  static final int AUTHORITIES = 7;
  static final int MINIMUM_TURNOUT = 1000;

  interface Script {
    void play(LiveElection election) throws Exception;
  }

  static final List<Scenario> ALL =
      List.of(
          new Scenario(
              "clocks", 4, QuestionSet.PLAIN, Duration.ofHours(1), true, NodeFaults::clocks),
          of("crashes", 10, QuestionSet.PLAIN, NodeFaults::crashes),
          new Scenario(
              "extension",
              4,
              QuestionSet.MIXED,
              Duration.ofSeconds(30),
              false,
              Closings::extension),
          of("lost-disks", 7, QuestionSet.MIXED, DiskFaults::lost),
          of("damaged-disks", 4, QuestionSet.PLAIN, DiskFaults::damagedWhileRunning),
          of("damaged-at-start", 4, QuestionSet.PLAIN, DiskFaults::damagedWhileStopped),
          of("empty-quorum", 4, QuestionSet.PLAIN, DiskFaults::emptyQuorum),
          of("amendments", 4, QuestionSet.MIXED, AmendmentRaces::play),
          of("few-authorities", 4, QuestionSet.MIXED, Closings::fewAuthorities),
          new Scenario(
              "deadline", 4, QuestionSet.PLAIN, Duration.ofSeconds(30), false, Closings::deadline),
          of("early-close", 4, QuestionSet.MIXED, Closings::early));

  private static Scenario of(String name, int replicas, QuestionSet paper, Script script) {
    return new Scenario(name, replicas, paper, Duration.ofHours(1), false, script);
  }
}
