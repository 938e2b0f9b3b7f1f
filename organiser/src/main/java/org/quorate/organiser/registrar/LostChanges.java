package org.quorate.organiser.registrar;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.quorate.client.orders.AmendmentPost;
import org.quorate.client.reading.CredentialStates;
import org.quorate.organiser.DisplayText;
import org.quorate.organiser.members.Problems;
import org.quorate.organiser.registrar.Amender.Action;
import org.quorate.organiser.registrar.Register.Change;
import org.quorate.protocol.entries.Amendment;

/**
 * The changes that a {@link Register} has seen logged, and that the board lacks but can still take.
 * One that was restored from a copy may have lost its last entries.
 *
 * <p>They are posted again all together and in their order, since any of them may rest on an
 * earlier one, even on another member's. So every addition waits for the registrar's word if a
 * revocation can no longer be made.
 */
final class LostChanges {
  /** How long the replicas' states may be behind a receipt, before its change counts as lost. */
  static final Duration LAG = Duration.ofSeconds(10);

  private final ChangeJournal journal;
  private final List<Change> inOrder = new ArrayList<>();
  private final Map<String, List<Change>> byId = new LinkedHashMap<>();

  /** The last member who voted with a code whose revocation was lost. */
  private @Nullable String lastVoter;

  LostChanges(ChangeJournal journal, CredentialStates states) {
    this.journal = journal;
    for (Change change : states.closed() ? List.<Change>of() : journal.logged()) {
      Holder holder = change.holder();
      if ((holder.hasCode() && states.revoked().get(holder.index()))
          || (change.activate() != Amendment.NONE && states.activated().get(change.activate()))) {
        continue;
      }
      if (journal.codesOf(holder).stream().noneMatch(states.voted()::get)) {
        inOrder.add(change);
        byId.computeIfAbsent(holder.id(), _ -> new ArrayList<>()).add(change);
      } else if (Action.of(change) == Action.REVOKE) {
        lastVoter = holder.id();
      }
    }
    // She has no code on this board, and is to have none.
    byId.values()
        .removeIf(
            hers ->
                Action.of(hers.getFirst()) == Action.ADD
                    && Action.of(hers.getLast()) == Action.REVOKE);
    inOrder.removeIf(change -> !byId.containsKey(change.holder().id()));
  }

  /** Whether none is left but those in doubt, which may be left for good. */
  boolean areSettled() {
    return due(Set.of()).isEmpty();
  }

  /** The rest of a sentence about her, if a change of hers is among them. */
  Optional<String> about(String id) {
    List<Change> hers = byId.get(id);
    if (hers == null) {
      return Optional.empty();
    }
    String voter = isInDoubt(hers.getFirst()) ? lastVoter : null;
    return Optional.of(
        voter != null
            ? " has a code that the board has lost. She" + mayBe(voter)
            : " has a change that the board has lost. Run %s for her again."
                .formatted(Action.of(hers.getLast()).command()));
  }

  private boolean isInDoubt(Change change) {
    return lastVoter != null && Action.of(change) == Action.ADD;
  }

  private static String mayBe(String voter) {
    return " may be %s, or another member whose revocation was lost and who has voted since. If she is someone else, run %s for her with --another-person."
        .formatted(DisplayText.quoted(voter), Action.ADD.command());
  }

  List<String> lines() {
    Problems lines = new Problems();
    byId.keySet().forEach(id -> lines.add(DisplayText.quoted(id) + about(id).orElseThrow()));
    return lines.lines();
  }

  /** What this command posts again in place of any new change: all, if it names one of them. */
  List<Change> toRepeat(List<Holder> members, Action action, boolean anotherPerson) {
    Set<String> named = members.stream().map(Holder::id).collect(Collectors.toSet());
    if (action == Action.ADD) {
      requireNoRevokedCodeLive();
    }
    if (action == Action.ADD && !anotherPerson && lastVoter != null) {
      for (Change begun : journal.pending().values()) {
        if (named.contains(begun.holder().id()) && Action.of(begun) == Action.ADD) {
          throw new IllegalStateException(
              DisplayText.quoted(begun.holder().id()) + mayBe(lastVoter));
        }
      }
    }
    List<Change> due = due(action == Action.ADD && anotherPerson ? named : Set.of());
    if (due.stream().anyMatch(change -> named.contains(change.holder().id()))) {
      return due;
    }
    for (String id : byId.keySet()) {
      if (named.contains(id)) {
        throw new IllegalStateException(DisplayText.quoted(id) + about(id).orElseThrow());
      }
    }
    return List.of();
  }

  private void requireNoRevokedCodeLive() {
    byId.forEach(
        (id, hers) -> {
          if (hers.getFirst().holder().hasCode()
              && hers.stream().map(Action::of).anyMatch(Action.REVOKE::equals)) {
            throw new IllegalStateException(
                "the board has lost the revocation of %s, so she could get a second vote. Run %s for her again first."
                    .formatted(DisplayText.quoted(id), Action.REVOKE.command()));
          }
        });
  }

  /** All but the additions in doubt that nobody has vouched for, and what builds on those. */
  private List<Change> due(Set<String> vouchedFor) {
    List<Change> due = new ArrayList<>();
    Set<String> waiting = new HashSet<>();
    for (Change change : inOrder) {
      String id = change.holder().id();
      if (isInDoubt(change) && !vouchedFor.contains(id)) {
        waiting.add(id);
      } else if (!waiting.contains(id)) {
        due.add(change);
      }
    }
    return due;
  }

  /**
   * Returns a sentence for each member. The register has the changes as logged already.
   *
   * @param entry is empty for one that the first registrar has not asked for
   */
  List<String> post(HelpDesk desk, List<Change> changes, Function<Change, Optional<byte[]>> entry)
      throws IOException {
    Set<String> stopped = new HashSet<>();
    Map<String, String> outcomes = new LinkedHashMap<>();
    for (Change change : changes) {
      String id = change.holder().id();
      if (stopped.contains(id)) {
        continue;
      }
      Optional<byte[]> signed = entry.apply(change);
      String outcome;
      if (signed.isEmpty()) {
        outcome = "is not in the request.";
        stopped.add(id);
      } else if (Action.of(change) == Action.ADD && !stopped.isEmpty()) {
        outcome = "waits for an earlier one.";
        stopped.add(id);
      } else if (new AmendmentPost(desk.board(), signed.get()).send(desk.patience())) {
        outcome =
            changes.containsAll(byId.getOrDefault(id, List.of()))
                ? "was posted again, so she stands as she did before."
                : "was posted again, but not her new code. Run `quorate roll lookup` for her.";
      } else {
        outcome = "was refused by the board.";
        stopped.add(id);
      }
      outcomes.put(id, outcome);
    }
    Problems said = new Problems();
    outcomes.forEach(
        (id, outcome) -> said.add("the lost change for " + DisplayText.quoted(id) + " " + outcome));
    return said.lines();
  }
}
