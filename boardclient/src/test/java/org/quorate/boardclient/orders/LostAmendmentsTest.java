package org.quorate.boardclient.orders;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.protocol.entries.Amendment.NONE;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.boardclient.orders.LostAmendments.Chain;
import org.quorate.boardclient.orders.LostAmendments.Fate;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.entries.LogEvent;
import org.quorate.protocol.entries.LogRule;

/** People join, leave, return and get new codes. A log loses the last of that, and some vote. */
class LostAmendmentsTest {
  private static final int MEMBERS = 3;
  private static final int PEOPLE = 5;
  private static final int CHANGES = 10;

  @Test
  void everyLossIsNamedAndPuttingBackWhatIsDueGivesNobodyTwoVotes() {
    for (int seed = 0; seed < 5000; seed++) {
      play(new Random(seed), "seed " + seed);
    }
  }

  private static void play(Random random, String run) {
    Map<Integer, Integer> owners = new HashMap<>();
    IntStream.range(0, MEMBERS).forEach(code -> owners.put(code, code));
    int[] codes = IntStream.range(0, PEOPLE).map(who -> who < MEMBERS ? who : NONE).toArray();
    List<Amendment> history = new ArrayList<>();
    for (int spare = MEMBERS; spare < MEMBERS + CHANGES; spare++) {
      int who = random.nextInt(PEOPLE);
      int next = codes[who] != NONE && random.nextBoolean() ? NONE : spare;
      history.add(new Amendment(codes[who], next));
      owners.put(spare, who);
      codes[who] = next;
    }
    LogRule log = new LogRule(new LogRule.Limits(MEMBERS, CHANGES, 0, Instant.EPOCH));
    int kept = random.nextInt(CHANGES);
    history.subList(0, kept).forEach(one -> append(log, one));
    for (int votes = random.nextInt(4); votes > 0; votes--) {
      vote(log, random.nextInt(MEMBERS + CHANGES));
    }

    var states = new CredentialStates(false, log.voted(), log.revoked(), log.activated());
    LostAmendments lost = new LostAmendments(history, states);
    assertEquals(
        CHANGES - kept, lost.chains().stream().mapToInt(chain -> chain.steps().size()).sum(), run);
    for (Chain chain : lost.with(Fate.DUE)) {
      chain.steps().forEach(one -> append(log, one));
    }

    IntStream.range(0, MEMBERS + CHANGES).forEach(code -> vote(log, code));
    List<Integer> voters = log.voted().stream().mapToObj(owners::get).toList();
    assertEquals(voters.size(), voters.stream().distinct().count(), run);
    for (int who = 0; who < PEOPLE && lost.revokedVoters().isEmpty(); who++) {
      assertTrue(voters.contains(who) == (codes[who] != NONE), run);
    }
  }

  private static void append(LogRule log, Amendment one) {
    log.append(new LogEvent.Amended(one.revoke(), one.activate()));
  }

  private static void vote(LogRule log, int code) {
    if (log.fit(new LogEvent.Cast(code)).now()) {
      log.append(new LogEvent.Cast(code));
    }
  }
}
