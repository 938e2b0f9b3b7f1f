package org.quorate.organiser.registrar;

import java.util.Optional;
import org.quorate.base.Require;
import org.quorate.organiser.DisplayText;

/**
 * A member's move to another id. The register moves her code there, and one amendment then replaces
 * that code. So no log, whatever it loses, gives her two.
 */
record IdChange(String former, String id) {
  /** Does nothing if an earlier run of the command has moved her. */
  void applyTo(Register register) {
    Require.that(!former.equals(id), "--new-id is the id that she has.");
    if (register.journal().renamedTo(former).equals(Optional.of(id))) {
      return;
    }
    Holder member = HelpDesk.require(register, former);
    requireCurrent(register, former);
    Require.that(
        member.hasCode(),
        "the code of %s was revoked. To give her one again, use `quorate roll add`."
            .formatted(DisplayText.quoted(former)));
    for (String either : new String[] {former, id}) {
      Require.that(
          register.journal().pending(either).isEmpty(),
          "a change for %s was interrupted. Run that again first."
              .formatted(DisplayText.quoted(either)));
    }
    Optional<Holder> other =
        register
            .find(id)
            .filter(Holder::hasCode)
            .or(() -> register.withLikeId(id).filter(one -> !one.id().equals(former)));
    if (other.isPresent()) {
      throw new IllegalArgumentException(
          "%s is a member already, so %s cannot have the id %s."
              .formatted(
                  other.get().describe(), DisplayText.quoted(former), DisplayText.quoted(id)));
    }
    register.rename(member, id);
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
  static void requireCurrent(Register register, String id) {
    Optional<String> now = register.journal().renamedTo(id);
    if (now.isPresent()) {
      throw new IllegalArgumentException(
          "%s has the id %s now. To give her old id to someone else, use `quorate roll add` with --another-person."
              .formatted(DisplayText.quoted(id), DisplayText.quoted(now.get())));
    }
  }
}
