package org.quorate.protocol.entries;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.quorate.protocol.entries.Amendment.NONE;
import static org.quorate.protocol.entries.LogRule.Fit.When.LATER;
import static org.quorate.protocol.entries.LogRule.Fit.When.NEVER;
import static org.quorate.protocol.entries.LogRule.Fit.When.NOW;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.entries.LogEvent.Amended;
import org.quorate.protocol.entries.LogEvent.Cast;
import org.quorate.protocol.entries.LogEvent.ClosedAtDeadline;
import org.quorate.protocol.entries.LogEvent.ClosedByOrder;
import org.quorate.protocol.entries.LogEvent.Extended;
import org.quorate.protocol.entries.LogEvent.Opened;
import org.quorate.tlog.Merkle;

class LogRuleTest {
  /** Members 0 to 4, spares 5 to 7, a minimum turnout of 2, and a deadline of 100. */
  private static final LogRule.Limits LIMITS =
      new LogRule.Limits(5, 3, 2, Instant.ofEpochMilli(100));

  private final LogRule rule = new LogRule(LIMITS);

  private void expect(LogRule.Fit.When when, LogEvent... events) {
    for (LogEvent event : events) {
      assertEquals(when, rule.fit(event).when(), event::toString);
    }
  }

  @Test
  void theLogsOrderSettlesARaceBetweenABallotAndItsReplacement() {
    rule.append(new Cast(0));
    expect(NEVER, new Amended(0, 5));
    assertThrows(IllegalArgumentException.class, () -> rule.append(new Amended(0, 5)));
    expect(LATER, new Cast(5), new Amended(5, 6));

    rule.append(new Amended(1, 5));
    expect(NEVER, new Cast(1), new Amended(1, 6), new Amended(2, 5), new Amended(NONE, 5));
    expect(NEVER, new Amended(NONE, 4), new Amended(NONE, 8), new Cast(8));
    expect(NOW, new Cast(5), new Amended(5, 6), new Amended(2, NONE), new Amended(NONE, 7));
  }

  @Test
  void aCloseMustNameTheCurrentDeadline() {
    expect(NOW, new ClosedAtDeadline(100));
    expect(LATER, new ClosedAtDeadline(200));
    rule.append(new Extended(200));
    expect(NEVER, new ClosedAtDeadline(100), new Extended(200), new Extended(150));
    rule.append(new ClosedAtDeadline(200));
    expect(NEVER, new Extended(300), new Amended(NONE, 5), new Cast(0));
  }

  @Test
  void anOrderNeedsTheMinimumTurnoutAtTheHeadThatItNames() {
    rule.append(new Cast(0));
    rule.append(new Amended(NONE, 5));
    rule.append(new Extended(200));
    expect(LATER, new ClosedByOrder(5));
    rule.append(new Cast(1));
    rule.append(new Amended(NONE, 6));
    expect(NEVER, new ClosedByOrder(2), new ClosedByOrder(3), new ClosedByOrder(4));
    expect(NOW, new ClosedByOrder(5), new ClosedByOrder(6));
  }

  /** Workers ack such entries unchecked, and counters resume from their checkpoints. */
  @Test
  void whatCanNeverFitStaysSoAndARestoredRuleAgrees() {
    List<LogEvent> all = new ArrayList<>();
    for (int i = 0; i < 9; i++) {
      all.add(new Cast(i));
      all.add(new Amended(i, NONE));
      for (int revoke = NONE; revoke < i; revoke++) {
        all.add(new Amended(revoke, i));
      }
      all.add(new Extended(50L * i));
      all.add(new Opened(1, 0, Merkle.leaf(new byte[i])));
    }
    all.addAll(List.of(new ClosedByOrder(6), new ClosedAtDeadline(400)));
    Random random = new Random(1);
    for (int run = 0; run < 100; run++) {
      LogRule live = new LogRule(LIMITS);
      TreeMap<Long, LogEvent> others = new TreeMap<>();
      Set<LogEvent> never = new HashSet<>();
      for (long size = 1, step = 0; step < 80; step++) {
        LogEvent next = all.get(random.nextInt(all.size()));
        if (live.fit(next).now()) {
          live.append(next);
          never.add(next);
          if (!(next instanceof Cast)) {
            others.put(size, next);
          }
          LogRule restored = LogRule.restore(LIMITS, ++size, live.voted(), others);
          for (LogEvent event : all) {
            assertEquals(live.fit(event), restored.fit(event));
            if (live.fit(event).never()) {
              never.add(event);
            }
            assertEquals(never.contains(event), live.fit(event).never(), event::toString);
          }
        }
      }
    }
  }
}
