package org.quorate.lab.drill.check;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.quorate.lab.drill.history.AttemptRecord;
import org.quorate.lab.drill.history.AttemptRecord.Kind;
import org.quorate.lab.drill.history.AttemptRecord.Outcome;
import org.quorate.lab.drill.history.SeenHead;
import org.quorate.lab.drill.workload.Fault;
import org.quorate.lab.drill.workload.Lie;
import org.quorate.lab.drill.workload.Target;
import org.quorate.lab.drill.workload.Workload;

/**
 * Compares what the clients saw with the public record, and gives each promise a verdict. It takes
 * no node's word: the answers come from the clients, and the tally from the audit.
 */
public final class Checker {
  private final Workload workload;
  private final Observations seen;
  private final RecordFacts record;
  private final BitSet onBoard = new BitSet();

  private Checker(Workload workload, Observations seen, RecordFacts record) {
    this.workload = workload;
    this.seen = seen;
    this.record = record;
    Arrays.stream(record.memberAt()).filter(member -> member >= 0).forEach(onBoard::set);
  }

  public static List<PromiseVerdict> check(
      Workload workload, Observations seen, RecordFacts record) {
    Checker checker = new Checker(workload, seen, record);
    ChangeChecks changes = new ChangeChecks(workload, seen, record, checker.onBoard);
    return List.of(
        checker.nobodyLost(),
        checker.receiptsMatchBoard(),
        checker.tallyExact(),
        checker.oneBallotEach(),
        checker.refusalsTrue(),
        checker.malformedHarmless(),
        changes.amendmentsTrue(),
        changes.deadlineKept(),
        checker.oneHistory(),
        checker.noEarlyResult(),
        checker.tallyPublished(),
        checker.auditPassed(),
        checker.nodesStayedUp());
  }

  /** The authorities that no fault keeps from the board at the end, so each must open. */
  public static Set<Integer> dueToOpen(List<Fault> faults) {
    Set<Integer> due = new TreeSet<>();
    for (int j = 1; j <= Workload.AUTHORITIES; j++) {
      due.add(j);
    }
    for (Fault fault : faults) {
      if (fault.target().isAuthority()
          && fault.forS() == null
          && fault.how() == null
          && fault.kind() != Fault.Kind.SLOW_DISK) {
        due.remove(fault.target().number());
      }
    }
    return due;
  }

  private PromiseVerdict nobodyLost() {
    Violations found =
        new Violations("nobody-lost", "Every voter ends with a receipt or a proven final refusal.");
    for (AttemptRecord attempt : seen.history()) {
      if (attempt.outcome() == Outcome.NONE) {
        found.add(
            "member %d (%s) arrived at %d ms and got no answer",
            attempt.member(), attempt.kind(), attempt.arrivedMs());
      }
    }
    if (seen.history().size() != seen.scheduled()) {
      found.add("the history has %d of %d attempts", seen.history().size(), seen.scheduled());
    }
    return found.verdict();
  }

  private PromiseVerdict receiptsMatchBoard() {
    Violations found =
        new Violations(
            "receipts-match-board",
            "The board holds every receipted ballot at its position, and no other ballot.");
    int[] memberAt = record.memberAt();
    BitSet receipted = new BitSet();
    for (AttemptRecord attempt : seen.history()) {
      Long position = attempt.position();
      if (position == null) {
        continue;
      }
      if (position < 0
          || position >= memberAt.length
          || memberAt[position.intValue()] != attempt.member()) {
        found.add(
            "member %d's receipt says %d; her ballot is not there", attempt.member(), position);
      } else {
        receipted.set(position.intValue());
      }
    }
    for (int position = 0; position < memberAt.length; position++) {
      if (memberAt[position] == RecordFacts.NO_BALLOT) {
        continue;
      }
      if (!receipted.get(position)) {
        found.add("nobody holds a receipt for member %d at %d", memberAt[position], position);
      } else if (record.closePosition() >= 0 && position > record.closePosition()) {
        found.add("the ballot at %d follows the close entry", position);
      }
    }
    return found.verdict();
  }

  private PromiseVerdict tallyExact() {
    Violations found =
        new Violations(
            "tally-exact", "The tally equals the answers of the ballots that hold receipts.");
    ExpectedCounts counts = new ExpectedCounts(workload, seen.history());
    List<Long> expected = counts.total();
    if (record.yes() != null && workload.sections() != null) {
      counts.check(record.groups(), found);
    }
    if (record.yes() != null && !expected.equals(record.yes())) {
      found.add("the audit counts %s; the receipts add up to %s", record.yes(), expected);
    }
    seen.published()
        .forEach(
            (authority, yes) -> {
              if (!expected.equals(yes)) {
                found.add("authority %d published %s, not %s", authority, yes, expected);
              }
            });
    return found.verdict();
  }

  private PromiseVerdict oneBallotEach() {
    Violations found = new Violations("one-ballot-each", "A credential casts at most one ballot.");
    BitSet holders = new BitSet();
    for (AttemptRecord attempt : seen.history()) {
      if (attempt.hasReceipt()) {
        if (holders.get(attempt.member())) {
          found.add("member %d holds a second receipt", attempt.member());
        }
        holders.set(attempt.member());
      }
    }
    BitSet logged = new BitSet();
    for (int member : record.memberAt()) {
      if (member != RecordFacts.NO_BALLOT) {
        if (logged.get(member)) {
          found.add("member %d has a second ballot on the board", member);
        }
        logged.set(member);
      }
    }
    return found.verdict();
  }

  private PromiseVerdict refusalsTrue() {
    Violations found = new Violations("refusals-true", "Nobody is sent away for a false reason.");
    for (AttemptRecord attempt : seen.history()) {
      int member = attempt.member();
      Outcome outcome = attempt.outcome();
      if (outcome == Outcome.INVALID && attempt.kind() != Kind.MALFORMED) {
        found.add("member %d's valid ballot was called invalid", member);
      } else if (outcome == Outcome.ALREADY_VOTED
          && (attempt.kind() == Kind.FIRST || attempt.kind() == Kind.NEW_CODE)) {
        found.add("member %d was told at her first attempt that she had voted", member);
      } else if (outcome == Outcome.ALREADY_VOTED && !onBoard.get(member)) {
        found.add("member %d was told that she had voted, but has no ballot", member);
      } else if (outcome == Outcome.CLOSED && attempt.endedMs() < seen.closeOrderedMs()) {
        found.add("member %d was told \"closed\" before the order to close", member);
      } else if (outcome == Outcome.CLOSED && attempt.kind() == Kind.FIRST && onBoard.get(member)) {
        found.add("member %d was told \"closed\", but her ballot counts", member);
      }
    }
    return found.verdict();
  }

  private PromiseVerdict malformedHarmless() {
    Violations found =
        new Violations("malformed-harmless", "A malformed ballot never uses up a credential.");
    BitSet spoilers = new BitSet();
    BitSet validHolders = new BitSet();
    for (AttemptRecord attempt : seen.history()) {
      if (attempt.kind() == Kind.MALFORMED) {
        spoilers.set(attempt.member());
        if (attempt.hasReceipt()) {
          found.add("member %d's malformed ballot got a receipt", attempt.member());
        }
      } else if (attempt.hasReceipt()) {
        validHolders.set(attempt.member());
      }
    }
    for (AttemptRecord attempt : seen.history()) {
      if (attempt.outcome() == Outcome.ALREADY_VOTED
          && spoilers.get(attempt.member())
          && !validHolders.get(attempt.member())) {
        found.add("member %d could not vote after a malformed ballot", attempt.member());
      }
    }
    return found.verdict();
  }

  private PromiseVerdict oneHistory() {
    Violations found =
        new Violations(
            "one-history", "All readers see one history, and no honest replica is accused.");
    for (SeenHead head : seen.heads()) {
      String root = record.roots().get(head.size());
      if (!head.root().equals(root)) {
        found.add(
            "a reader accepted root %s at size %d; the record has %s",
            head.root(), head.size(), Objects.requireNonNullElse(root, "no such size"));
      }
    }
    for (int replica : seen.accused()) {
      if (!told(Target.replica(replica), Lie.EQUIVOCATE)) {
        found.add("evidence names replica %d, which did not equivocate", replica);
      }
    }
    return found.verdict();
  }

  private PromiseVerdict noEarlyResult() {
    Violations found = new Violations("no-early-result", "No sum is opened before the close.");
    for (int authority : seen.openedEarly()) {
      found.add("authority %d showed an opening or a result before the close", authority);
    }
    long opening = record.firstOpeningPosition();
    if (opening >= 0 && (record.closePosition() < 0 || opening < record.closePosition())) {
      found.add("the opening at %d comes before any close entry", opening);
    }
    return found.verdict();
  }

  private PromiseVerdict tallyPublished() {
    Violations found =
        new Violations(
            "tally-published",
            "Four right openings give the tally, fewer give none, and only liars are excluded.");
    if (record.closePosition() < 0) {
      found.add("the board has no close entry");
    }
    for (int authority : dueToOpen(seen.faults())) {
      if (!record.opened().contains(authority)) {
        found.add("authority %d was alive and never opened", authority);
      }
    }
    for (int authority : record.excluded()) {
      if (!told(Target.authority(authority), Lie.WRONG_SUM)) {
        found.add("authority %d was honest and is excluded", authority);
      }
    }
    for (int authority : record.opened()) {
      if (liedAtEveryOpening(authority) && !record.excluded().contains(authority)) {
        found.add("authority %d signed a wrong sum and is not excluded", authority);
      }
    }
    long right = record.opened().stream().filter(j -> !record.excluded().contains(j)).count();
    if (right >= Workload.THRESHOLD && record.yes() == null) {
      found.add("%d right openings gave no tally", right);
    }
    long mayBeRight = record.opened().stream().filter(j -> !liedAtEveryOpening(j)).count();
    if (mayBeRight < Workload.THRESHOLD && (record.yes() != null || !seen.published().isEmpty())) {
      found.add("a tally was given with only %d right openings", mayBeRight);
    }
    return found.verdict();
  }

  private PromiseVerdict auditPassed() {
    Violations found = new Violations("audit-passes", "The public record passes a full audit.");
    if (record.auditFailure() != null) {
      found.add("%s", record.auditFailure());
    }
    return found.verdict();
  }

  private PromiseVerdict nodesStayedUp() {
    Violations found = new Violations("nodes-stay-up", "No node stops unless a fault stops it.");
    seen.crashes().forEach(crash -> found.add("%s", crash));
    return found.verdict();
  }

  private boolean told(Target node, Lie lie) {
    return seen.faults().stream().anyMatch(f -> f.target().equals(node) && f.how() == lie);
  }

  private boolean liedAtEveryOpening(int authority) {
    return seen.faults().stream()
        .anyMatch(
            f ->
                f.target().equals(Target.authority(authority))
                    && f.how() == Lie.WRONG_SUM
                    && f.forS() == null
                    && f.atS() * 1000 < seen.closeOrderedMs());
  }
}
