package org.quorate.registrar.changes;

import java.util.Optional;
import java.util.stream.Stream;
import org.quorate.base.Require;
import org.quorate.election.DisplayText;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.RegisterSession;
import org.quorate.registrar.search.Lookalikes;
import org.quorate.registrar.store.ChangeJournal;
import org.quorate.registrar.store.Register;

/**
 * A member's move to another id. It takes effect with the one amendment that replaces her code, so
 * no log, whatever it loses, gives her two.
 */
public record IdChange(String former, String id) {
  /** Whether an earlier run of the command has moved her. */
  boolean isDoneIn(Register register) {
    return register.journal().renamedTo(former).equals(Optional.of(id));
  }

  void requirePossible(Register register) {
    DisplayText.requireUngarbled(id);
    Require.that(!former.equals(id), "--new-id is the id that she has.");
    MemberRow member = RegisterSession.require(register, former);
    requireCurrent(register, former);
    Require.that(
        member.hasCode(),
        "the code of %s was revoked. To give her one again, use `quorate roll add`."
            .formatted(DisplayText.quoted(former)));
    if (register.journal().idToBe(former).equals(id)) {
      return;
    }
    for (String either : new String[] {former, id}) {
      Require.that(
          register.journal().pending(either).isEmpty(),
          "a change for %s was interrupted. Run that again first."
              .formatted(DisplayText.quoted(either)));
    }
    Optional<MemberRow> other =
        register
            .find(id)
            .filter(MemberRow::hasCode)
            .or(
                () ->
                    new Lookalikes(register)
                        .likeness(Stream.of(register.newcomer(id)))
                        .withLikeId(id)
                        .filter(one -> !one.id().equals(former))
                        .findFirst());
    if (other.isPresent()) {
      throw new IllegalArgumentException(
          "%s is a member already, so %s cannot have the id %s."
              .formatted(
                  other.get().describe(), DisplayText.quoted(former), DisplayText.quoted(id)));
    }
  }

  /** Refuses either id of a move that is pending. */
  static void requireNonePending(Register register, String id) {
    String former = register.journal().movingTo(id).orElse(id);
    String next = register.journal().idToBe(former);
    if (!next.equals(former)) {
      throw new IllegalArgumentException(
          "`quorate roll replace` for %s with --new-id %s was interrupted. Run that again first."
              .formatted(DisplayText.quoted(former), DisplayText.quoted(next)));
    }
  }

  /** Refuses a newcomer whose id is like one that another member has given up. */
  static void requireUnlikeGivenUp(Register register, String id) {
    ChangeJournal journal = register.journal();
    journal
        .givenUpLike(id)
        .filter(former -> !journal.renamedTo(former).equals(Optional.of(id)))
        .forEach(former -> requireCurrent(register, former));
  }

  /** Refuses an id that its member has given up. */
  public static void requireCurrent(Register register, String id) {
    Optional<String> now = register.journal().renamedTo(id);
    if (now.isPresent()) {
      throw new IllegalArgumentException(
          "%s has the id %s now. To give her old id to someone else, use `quorate roll add` with --another-person."
              .formatted(DisplayText.quoted(id), DisplayText.quoted(now.get())));
    }
  }
}
