package org.quorate.lab.drill.check;

import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import org.quorate.lab.drill.history.AttemptRecord;
import org.quorate.lab.drill.history.AttemptRecord.Kind;
import org.quorate.lab.drill.history.AttemptRecord.Outcome;
import org.quorate.lab.drill.workload.Amending;
import org.quorate.lab.drill.workload.PlannedDeadline;
import org.quorate.lab.drill.workload.Workload;
import org.quorate.protocol.entries.Amendment;

/** The promises about amendments and the deadline. */
record ChangeChecks(Workload workload, Observations seen, RecordFacts record, BitSet onBoard) {
  PromiseVerdict amendmentsTrue() {
    Violations found =
        new Violations(
            "amendments-true",
            "An amendment applies whole or not at all, and of a ballot and its revocation one wins.");
    Set<Amendment> unexplained = new HashSet<>(record.changes().amendments());
    BitSet revoked = new BitSet();
    BitSet activated = new BitSet();
    for (Amendment logged : record.changes().amendments()) {
      if (logged.revoke() != Amendment.NONE) {
        revoked.set(logged.revoke());
      }
      if (logged.activate() != Amendment.NONE) {
        activated.set(logged.activate());
      }
    }
    for (AttemptRecord attempt : seen.history()) {
      int member = attempt.member();
      if (attempt.outcome() == Outcome.REVOKED && !revoked.get(member)) {
        found.add("member %d was told of a revocation that is not in the log", member);
      }
      if (attempt.kind() == Kind.AMENDMENT) {
        Amendment sent = Amending.of(workload, member);
        if (unexplained.remove(sent) != (attempt.outcome() == Outcome.LOGGED)) {
          found.add("the registrar took %s as %s, and the log disagrees", sent, attempt.outcome());
        }
        boolean lostRace = sent.revoke() != Amendment.NONE && onBoard.get(sent.revoke());
        if (attempt.outcome() == Outcome.REFUSED
            && !lostRace
            && attempt.endedMs() < seen.closeOrderedMs()) {
          found.add("%s was refused with no cause", sent);
        }
      }
    }
    unexplained.forEach(logged -> found.add("the log holds %s, which nobody sent", logged));
    onBoard.stream()
        .filter(
            index -> revoked.get(index) || (index >= workload.members() && !activated.get(index)))
        .forEach(
            index -> found.add("credential %d is revoked or inactive, and has a ballot", index));
    return found.verdict();
  }

  PromiseVerdict deadlineKept() {
    Violations found =
        new Violations("deadline-kept", "Voting ends as it was meant to, after any extension.");
    PlannedDeadline planned = workload.deadline();
    long movedMs = planned == null ? 0 : planned.movedMs();
    if (record.changes().extendedByMs() != movedMs) {
      found.add(
          "the log moves the deadline by %d ms, not %d", record.changes().extendedByMs(), movedMs);
    }
    if (record.closePosition() >= 0 && record.changes().byOfficer() != (planned == null)) {
      found.add("the close entry is %s", planned == null ? "scheduled" : "an order");
    }
    return found.verdict();
  }
}
