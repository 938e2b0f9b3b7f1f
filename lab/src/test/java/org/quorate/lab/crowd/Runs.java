package org.quorate.lab.crowd;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/** Short runs on seven cores. */
final class Runs {
  private Runs() {}

  static void assertAtMost(long most, long actual) {
    assertTrue(actual <= most, actual + " is over " + most);
  }

  static void assertAtLeast(double least, double actual) {
    assertTrue(actual >= least, actual + " is under " + least);
  }

  static Setting small() {
    return new Setting().small();
  }

  /** A trickle of members who read for a few seconds, from when three authorities turn bad. */
  static Setting withThreeBad(ObjIntConsumer<Crowd> harm) {
    Setting setting = small().arrive(10, 100).window("all", 0, 100);
    setting.reading = 8_000;
    return setting.at(0, crowd -> IntStream.of(5, 6, 7).forEach(j -> harm.accept(crowd, j)));
  }

  static Setting withThreeLiars(AuthorityLie lie) {
    return withThreeBad((crowd, j) -> crowd.tell(j, lie));
  }

  /** So many times capacity, and nothing after the last arrival. */
  static Setting storm(double load, int seconds) {
    Setting setting = Scenarios.burst(small(), load, seconds);
    setting.patience = 0;
    return setting;
  }

  /** The board has no quorum until that second. Members come in the first few, and reload. */
  static Setting outage(int members, int untilSecond) {
    Setting setting = small().arrive(10, members / 10.0).window("all", 0, 100);
    setting.reading = 0;
    setting.reloadShare = 0.2;
    setting.servesFrom = untilSecond * 1_000;
    return setting
        .at(0, crowd -> crowd.board.hasQuorum = false)
        .at(untilSecond, crowd -> crowd.board.hasQuorum = true);
  }
}
