package org.quorate.organiser.registrar;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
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
 */
final class LostChanges {
  /** How long the replicas' states may be behind a receipt, before its change counts as lost. */
  static final Duration LAG = Duration.ofSeconds(10);

  /** Each member's first, since any later one builds on it. */
  private final Map<String, Change> byId = new LinkedHashMap<>();

  /** Those who have voted since the board lost a change of theirs. */
  private final Likeness voters = new Likeness(Stream.empty());

  LostChanges(ChangeJournal journal, CredentialStates states) {
    for (Change change : states.closed() ? List.<Change>of() : journal.logged()) {
      Holder holder = change.holder();
      boolean shown =
          (holder.hasCode() && states.revoked().get(holder.index()))
              || (change.activate() != Amendment.NONE && states.activated().get(change.activate()));
      if (!shown && journal.codesOf(holder).stream().anyMatch(states.voted()::get)) {
        voters.add(holder);
      } else if (!shown) {
        byId.putIfAbsent(holder.id(), change);
      }
    }
  }

  boolean isEmpty() {
    return byId.isEmpty();
  }

  /** The rest of a sentence about her, if her change is among them. */
  Optional<String> about(String id) {
    return Optional.ofNullable(byId.get(id))
        .map(
            change ->
                " has a change that the board has lost. Run %s for her again."
                    .formatted(Action.of(change).command()));
  }

  List<String> lines() {
    Problems lines = new Problems();
    byId.keySet().forEach(id -> lines.add(DisplayText.quoted(id) + about(id).orElseThrow()));
    return lines.lines();
  }

  /** Those of these members, which this command posts again in place of any new change. */
  List<Change> toRepeat(List<Holder> members, Action action, boolean anotherPerson) {
    for (Change change : byId.values()) {
      if (action == Action.ADD && Action.of(change) == Action.REVOKE) {
        throw new IllegalStateException(
            "the board has lost the revocation of %s, so she could get a second vote. Run %s for her again first."
                .formatted(DisplayText.quoted(change.holder().id()), Action.REVOKE.command()));
      }
    }
    List<Change> theirs =
        members.stream().map(Holder::id).filter(byId::containsKey).map(byId::get).toList();
    for (Change change : theirs) {
      String id = change.holder().id();
      if (Action.of(change) != action) {
        throw new IllegalStateException(DisplayText.quoted(id) + about(id).orElseThrow());
      }
      if (action == Action.ADD && !anotherPerson) {
        voters.requireNobodyLike(change.holder());
      }
    }
    return theirs;
  }

  /** Returns a sentence for each. The register has them as logged already. */
  static List<String> post(HelpDesk desk, List<Change> changes, Function<Change, byte[]> entry)
      throws IOException {
    Problems said = new Problems();
    for (Change change : changes) {
      boolean logged = new AmendmentPost(desk.board(), entry.apply(change)).send(desk.patience());
      said.add(
          (logged
                  ? "the lost change for %s was posted again, so any code that it gave her is good."
                  : "the board refused the lost change for %s.")
              .formatted(DisplayText.quoted(change.holder().id())));
    }
    return said.lines();
  }
}
