package org.quorate.registrar.changes;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.quorate.boardclient.orders.AmendmentGroup;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.election.DisplayText;
import org.quorate.memberlist.Banding;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.entries.Amendment;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.RegisterSession;
import org.quorate.registrar.store.KeptEntry;
import org.quorate.registrar.store.Register;
import org.quorate.registrar.store.Register.Change;

/**
 * Posts the changes that one run of an {@link Amender} has begun, and journals what became of each.
 * They go in groups, one at a time, and each group's entries are stored before they are posted.
 */
final class ChangePoster {
  /** The most new codes in a group near the deadline, since the end of voting may overtake it. */
  private static final int LATE_GROUP = 32;

  private final RegisterSession desk;
  private final Register register;
  private final ChangePlan plan;

  /** A sentence for each member who does not get what was asked. */
  private final List<String> refusals = new ArrayList<>();

  /** The changes that the log keeps out for good. */
  private final List<Change> keptOut = new ArrayList<>();

  /** The changes that were posted, and had no answer when voting ended. */
  private final List<Change> cutShort = new ArrayList<>();

  ChangePoster(RegisterSession desk, Register register, ChangePlan plan) {
    this.desk = desk;
    this.register = register;
    this.plan = plan;
  }

  static String limit(Definition definition) {
    return ("the board lets the registrar take at most %d members off the roll, so that she cannot"
            + " expose the ballots of the rest.")
        .formatted(Amendment.revocationLimit(definition));
  }

  private String limitFor(MemberRow member) {
    Definition definition = desk.board().manifest().definition();
    int section = Banding.of(definition).sectionAt(member.index());
    return limit(definition)
        + (definition.sections().sections().size() == 1
            ? ""
            : " At most %2$d may be revoked in the section %1$s, or moved out of it."
                .formatted(
                    DisplayText.quoted(definition.sections().name(section)),
                    Amendment.revocationLimit(definition, section)));
  }

  /** Why the log can no longer revoke her code, if it cannot. */
  static Optional<String> bar(MemberRow holder, CredentialStates states) {
    String who = DisplayText.quoted(holder.id());
    if (holder.hasCode() && states.voted().get(holder.index())) {
      return Optional.of("the code of " + who + " has voted, and that ballot stands.");
    }
    if (holder.hasCode() && states.revoked().get(holder.index())) {
      return Optional.of(
          "the code of "
              + who
              + " was revoked by a change that the journal has lost, so no other can follow it.");
    }
    return Optional.empty();
  }

  /** Returns a sentence for each member whose change was not made, or came too late. */
  List<String> post(List<Change> changes) throws IOException {
    for (int from = 0; from < changes.size(); ) {
      boolean isLate = givesCode(changes.get(from)) && plan.time.isNearDeadline();
      int to = Math.min(changes.size(), from + (isLate ? LATE_GROUP : AmendmentGroup.MOST));
      postGroup(register.stillPending(changes.subList(from, to)));
      from = to;
    }
    if (!keptOut.isEmpty() || !cutShort.isEmpty()) {
      explain();
    }
    return refusals;
  }

  private static boolean givesCode(Change change) {
    return change.activate() != Amendment.NONE;
  }

  private void postGroup(List<Change> group) throws IOException {
    if (group.isEmpty()) {
      return;
    }
    Duration patience = givesCode(group.getFirst()) ? plan.time.left() : desk.patience();
    if (!patience.isPositive()) {
      giveUp(group);
      return;
    }
    List<byte[]> entries = group.parallelStream().map(plan::entry).toList();
    register.willPost(entries);
    Optional<List<AmendmentGroup.Outcome>> outcomes =
        register.file.aside(() -> send(entries, patience));
    if (outcomes.isPresent()) {
      record(group, entries, outcomes.get());
    } else {
      cutShort.addAll(group);
    }
  }

  /** Empty if voting ended before the board answered. */
  private Optional<List<AmendmentGroup.Outcome>> send(List<byte[]> entries, Duration patience)
      throws IOException {
    try {
      return Optional.of(new AmendmentGroup(desk.board(), entries).post(patience));
    } catch (IOException | UncheckedIOException unanswered) {
      if (patience.equals(desk.patience())) {
        throw new IOException(
            "the board did not answer in time, and may yet take the change. Run the same command"
                + " again: it finishes this one, and makes no second code.",
            unanswered);
      }
      return Optional.empty();
    }
  }

  /** Voting has ended. A change with no stored entry was never posted, and can be dropped. */
  private void giveUp(List<Change> group) throws IOException {
    List<Change> neverPosted = new ArrayList<>();
    for (Change change : group) {
      if (register.journal().entries().containsKey(change.amendment())) {
        cutShort.add(change);
      } else {
        neverPosted.add(change);
        refusals.add(
            "%s gets no new code, and keeps any that she has: %s"
                .formatted(who(change), plan.time.hasPassed()));
      }
    }
    register.refused(neverPosted);
  }

  private void record(
      List<Change> group, List<byte[]> entries, List<AmendmentGroup.Outcome> outcomes)
      throws IOException {
    List<KeptEntry> kept = new ArrayList<>();
    List<Change> logged = new ArrayList<>();
    List<Change> refused = new ArrayList<>();
    for (int i = 0; i < group.size(); i++) {
      Change change = group.get(i);
      switch (outcomes.get(i).kind()) {
        case LOGGED -> {
          logged.add(change);
          kept.add(
              new KeptEntry(
                  entries.get(i), plan.states.restoredRound(), outcomes.get(i).position()));
        }
        case KEPT_OUT -> {
          refused.add(change);
          keptOut.add(change);
        }
        case OVER_LIMIT -> {
          refused.add(change);
          refusals.add("%s keeps her code: %s".formatted(who(change), limitFor(change.holder())));
        }
      }
    }
    register.file.atOnce(
        () -> {
          register.keep(kept);
          register.logged(logged);
          register.erase(logged.stream().map(change -> change.holder().index()).toList());
          register.refused(refused);
        });
  }

  private void explain() throws IOException {
    CredentialStates now =
        register.file.aside(() -> CredentialStates.ask(desk.board(), desk.patience()));
    new UnansweredChanges(desk, register, now).settle();
    for (Change change : cutShort) {
      if (register.journal().pending(change.holder().id()).isPresent()) {
        refusals.add(
            "the board may yet take the change for %s, which would leave her no code that can vote: %s"
                .formatted(who(change), plan.time.hasPassed()));
      } else if (register.journal().holderOf(change.activate()).isEmpty()) {
        keptOut.add(change);
      }
    }
    for (Change change : keptOut) {
      refusals.add(
          bar(change.holder(), now)
              .orElse(
                  "the board refused the change for %s: %s."
                      .formatted(
                          who(change),
                          now.closed()
                              ? "the election has closed"
                              : "a change that the journal lacks came first")));
    }
  }

  private static String who(Change change) {
    return DisplayText.quoted(change.holder().id());
  }
}
