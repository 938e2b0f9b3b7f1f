package org.quorate.lab.drill.check;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.quorate.lab.drill.Workloads;
import org.quorate.lab.drill.history.AttemptRecord;
import org.quorate.lab.drill.history.AttemptRecord.Kind;
import org.quorate.lab.drill.history.AttemptRecord.Outcome;
import org.quorate.lab.drill.history.SeenHead;
import org.quorate.lab.drill.workload.Fault;
import org.quorate.lab.drill.workload.Lie;
import org.quorate.lab.drill.workload.Societies;
import org.quorate.lab.drill.workload.Target;
import org.quorate.lab.drill.workload.Workload;
import org.quorate.protocol.definition.Turnout;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.tally.GroupCount;

/** Starts from a sound election, plants one failure, and expects exactly the right verdicts. */
class CheckerTest {
  private final List<AttemptRecord> history =
      new ArrayList<>(
          List.of(
              attempt(7, Kind.MALFORMED, "11", Outcome.INVALID, null),
              attempt(7, Kind.FIRST, "10", Outcome.RECEIPT, 1L),
              attempt(3, Kind.RACE, "01", Outcome.ALREADY_VOTED, null),
              attempt(3, Kind.RACE, "11", Outcome.RECEIPT, 2L),
              attempt(7, Kind.REPEAT, "00", Outcome.ALREADY_VOTED, null),
              attempt(4, Kind.ABANDON, "11", Outcome.ABANDONED, null),
              attempt(9, Kind.FIRST, "11", Outcome.CLOSED, null)));
  private final Set<SeenHead> heads = new HashSet<>(Set.of(new SeenHead(3, "root3")));
  private final List<Fault> faults = new ArrayList<>();
  private final Set<Integer> opened = new HashSet<>(Set.of(1, 2, 3, 4, 5, 6, 7));
  private int[] memberAt = {-1, 7, 3, -1, -1};
  private long closePosition = 3;
  private List<Long> yes = List.of(2L, 1L);
  private Map<Integer, List<Long>> published = Map.of();
  private Set<Integer> excluded = Set.of();
  private Set<Integer> accused = Set.of();
  private Set<Integer> openedEarly = Set.of();
  private int missingLines;
  private Workload workload = Workloads.steady(1, 10, "");
  private List<GroupCount> groups = List.of();
  private RecordFacts.Changes changes = RecordFacts.Changes.NONE;

  @Test
  void aSoundElectionPasses() {
    assertBroken();
  }

  @Test
  void aLostBallot() {
    memberAt = new int[] {-1, 7, -1, -1};
    closePosition = 2;
    yes = List.of(1L, 0L);
    assertBroken("receipts-match-board", "tally-exact", "refusals-true");
  }

  @Test
  void aBallotCountedTwiceInTheSums() {
    yes = List.of(3L, 1L);
    assertBroken("tally-exact");
  }

  @Test
  void rightTotalsWithABallotInTheWrongGroup() {
    workload = workload.with("members", 10).with("sections", new Societies(2, 0, List.of(3), 1));
    yes = List.of(6L, 3L);
    Turnout one = new Turnout(1, 3, List.of(3L));
    List<Long> ofThree = List.of(3L, 3L);
    List<Long> ofSeven = List.of(3L, 0L);
    groups =
        List.of(new GroupCount(List.of(0), one, ofThree), new GroupCount(List.of(1), one, ofSeven));
    assertBroken();
    groups = groups.subList(0, 1);
    assertBroken("tally-exact");
    groups =
        List.of(new GroupCount(List.of(0), one, ofSeven), new GroupCount(List.of(1), one, ofThree));
    assertBroken("tally-exact");
  }

  @Test
  void aBallotLoggedTwice() {
    memberAt = new int[] {-1, 7, 3, 7, -1};
    closePosition = 4;
    yes = List.of(3L, 1L);
    assertBroken("receipts-match-board", "tally-exact", "one-ballot-each");
  }

  @Test
  void anAuthorityThatPublishesAnotherTally() {
    published = Map.of(1, yes, 2, List.of(2L, 2L));
    assertBroken("tally-exact");
  }

  @Test
  void aSecondReceipt() {
    history.set(4, attempt(7, Kind.REPEAT, "00", Outcome.RECEIPT, 1L));
    assertBroken("one-ballot-each");
  }

  @Test
  void aForkAtASizeThatTheRecordHas() {
    heads.add(new SeenHead(3, "another"));
    assertBroken("one-history");
  }

  @Test
  void aHeadBeyondTheRecord() {
    heads.add(new SeenHead(30, "another"));
    assertBroken("one-history");
  }

  @Test
  void onlyAnEquivocatorMayBeAccused() {
    accused = Set.of(2);
    assertBroken("one-history");
    faults.add(lie(Target.replica(2), Lie.EQUIVOCATE));
    assertBroken();
  }

  @Test
  void aLostVoter() {
    history.set(6, attempt(9, Kind.FIRST, "11", Outcome.NONE, null));
    assertBroken("nobody-lost");
  }

  @Test
  void aVoterMissingFromTheHistory() {
    missingLines = 1;
    assertBroken("nobody-lost");
  }

  @Test
  void aMalformedBallotThatUsesUpACredential() {
    history.set(1, attempt(7, Kind.FIRST, "10", Outcome.ALREADY_VOTED, null));
    yes = List.of(1L, 1L);
    assertBroken("malformed-harmless", "refusals-true", "receipts-match-board");
  }

  @Test
  void aValidBallotCalledInvalid() {
    history.set(6, attempt(9, Kind.FIRST, "11", Outcome.INVALID, null));
    assertBroken("refusals-true");
  }

  @Test
  void anEarlyResult() {
    openedEarly = Set.of(4);
    assertBroken("no-early-result");
  }

  @Test
  void exactlyTheLiarsAreExcluded() {
    excluded = Set.of(5);
    assertBroken("tally-published");
    faults.add(lie(Target.authority(5), Lie.WRONG_SUM));
    assertBroken();
    excluded = Set.of();
    assertBroken("tally-published");
  }

  @Test
  void threeOpeningsGiveNoTallyAndFourGiveOne() {
    for (int j = 1; j <= 4; j++) {
      faults.add(Fault.of(Fault.Kind.KILL, Target.authority(j)));
      opened.remove(j);
    }
    assertBroken("tally-published");
    yes = null;
    assertBroken();
    opened.add(1);
    assertBroken("tally-published");
  }

  private void logAmendments(Amendment... logged) {
    changes = new RecordFacts.Changes(List.of(logged), 0, true);
  }

  @Test
  void anAmendmentMustBeInTheLogExactlyIfTheRegistrarWasToldSo() {
    history.add(attempt(2, Kind.FIRST, "11", Outcome.REVOKED, null));
    assertBroken("amendments-true");
    logAmendments(new Amendment(2, Amendment.NONE));
    assertBroken("amendments-true");
    history.add(attempt(2, Kind.AMENDMENT, "11", Outcome.LOGGED, null));
    assertBroken();
    history.add(new AttemptRecord(6, Kind.AMENDMENT, "11", 100, 100, 200, Outcome.REFUSED, null));
    assertBroken("amendments-true");
  }

  @Test
  void aRevokedCredentialWithABallot() {
    memberAt = new int[] {-1, 7, 2, -1, -1};
    history.removeIf(attempt -> attempt.member() == 3);
    history.add(attempt(2, Kind.FIRST, "11", Outcome.RECEIPT, 2L));
    assertBroken();
    history.add(attempt(2, Kind.AMENDMENT, "11", Outcome.LOGGED, null));
    logAmendments(new Amendment(2, Amendment.NONE));
    assertBroken("amendments-true");
  }

  @Test
  void anExtensionOrACloseThatWasNotPlanned() {
    changes = new RecordFacts.Changes(List.of(), 1000, true);
    assertBroken("deadline-kept");
    changes = new RecordFacts.Changes(List.of(), 0, false);
    assertBroken("deadline-kept");
  }

  private void assertBroken(String... names) {
    var seen =
        new Observations(
            history,
            history.size() + missingLines,
            heads,
            faults,
            500,
            openedEarly,
            published,
            accused,
            List.of());
    var record =
        new RecordFacts(
            memberAt,
            closePosition,
            closePosition + 1,
            opened,
            Map.of(3L, "root3"),
            null,
            yes,
            groups,
            excluded,
            changes);
    assertEquals(
        Set.of(names),
        Checker.check(workload, seen, record).stream()
            .filter(verdict -> !verdict.held())
            .map(PromiseVerdict::name)
            .collect(Collectors.toSet()));
  }

  private static Fault lie(Target target, Lie how) {
    return Fault.lie(target, how);
  }

  private static AttemptRecord attempt(
      int member, Kind kind, String answers, Outcome end, Long at) {
    return new AttemptRecord(member, kind, answers, 100, 100, 600, end, at);
  }
}
