package org.quorate.organiser.registrar;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.quorate.base.Require;

/**
 * Migrates a register of format 4. Its index could lack members, who could then be added again, or
 * have their ids given to others.
 */
final class UnkeyedRegister {
  /** Ends the id of a member whose own went to a second code. */
  private static final String FIRST_CODE = " (first code)";

  private final RegisterTables old;
  private final RegisterBuilder fresh;
  private final Consumer<String> tell;
  private final ChangeJournal journal;

  /** {@code fresh} has the old journal's lines already. */
  UnkeyedRegister(RegisterTables old, RegisterBuilder fresh, Consumer<String> tell)
      throws IOException {
    this.old = old;
    this.fresh = fresh;
    this.tell = tell;
    journal = RegisterTurns.replay(old);
  }

  void mend() throws IOException {
    copyMembers();
    fresh.markCarriedDetails();
    completeProposals();
  }

  /** If nothing has been written about a member since a clerk asked, that clerk saw her row. */
  private void completeProposals() throws IOException {
    Set<String> untouched = new HashSet<>();
    old.readJournal(
        (_, line) -> {
          switch (line.getFirst()) {
            case "proposed" ->
                untouched.add(DeskProposal.readUnseen(line.subList(1, line.size())).member().id());
            case ChangeJournal.RENAMED -> untouched.remove(line.get(1));
            case "promised", "held", "corrected" -> untouched.remove(line.get(2));
            default -> {}
          }
        });
    for (DeskProposal asked : journal.proposals().values()) {
      String id = asked.member().id();
      for (Holder row : old.with(Likeness.idTerm(id))) {
        if (row.id().equals(id)
            && untouched.contains(id)
            && asked.kind() != DeskProposal.Kind.ADDITION) {
          fresh.copyLine(
              ChangeJournal.ASKED,
              DeskProposal.change(asked.by(), asked.kind(), row, asked.member()).fields());
        }
      }
    }
  }

  private void copyMembers() throws IOException {
    Map<String, Holder> amended = new HashMap<>();
    ChangeJournal again = new ChangeJournal();
    old.readJournal(
        (_, line) ->
            again.apply(
                line.getFirst(), line.subList(1, line.size()), now -> amended.put(now.id(), now)));
    journal.pending().forEach((id, change) -> amended.put(id, change.holder()));
    Likeness like = new Likeness(amended.values().stream());
    Set<Holder> missed = new HashSet<>(old.unindexed());
    Set<String> copied = new HashSet<>();
    old.forEachMember(
        member -> {
          boolean wasAmended = amended.containsKey(member.id());
          if (wasAmended
              ? !old.with(Likeness.idTerm(member.id())).contains(member)
              : missed.contains(member)) {
            copyMissed(member, wasAmended, like);
          } else if (!wasAmended || copied.add(member.id())) {
            fresh.member(member);
          } else {
            // A change of passphrase indexed both of her rows, and wrote the second over the first.
            tell.accept(
                member.describe()
                    + " was given a second code, and this file no longer knows her first, which can vote too. Tell the returning officer.");
          }
        });
  }

  private void copyMissed(Holder member, boolean idIsTaken, Likeness amended) throws IOException {
    String id = idIsTaken ? member.id() + FIRST_CODE : member.id();
    fresh.member(member.withId(id));
    if (idIsTaken) {
      fresh.copyLine(ChangeJournal.TWINS, List.of(id, member.id()));
    }
    for (Holder other : amended.othersLike(member)) {
      fresh.copyLine(ChangeJournal.TWINS, List.of(id, other.id()));
    }
  }

  /** A sentence for each pair that a migration found, for as long as both have codes, or are to. */
  static List<String> twinsIn(Register register) {
    return twinsIn(register, _ -> true);
  }

  /** Refuses the id of an unfinished addition that may be a second code. */
  static void requireNoTwin(Register register, String id) {
    List<String> twins = twinsIn(register, id::equals);
    Require.that(twins.isEmpty(), String.join(" ", twins));
  }

  private static List<String> twinsIn(Register register, Predicate<String> secondId) {
    List<String> lines = new ArrayList<>();
    for (ChangeJournal.Twins pair : register.journal().twins()) {
      List<String> both =
          Stream.of(pair.first(), pair.second())
              .flatMap(
                  id ->
                      register
                          .find(id)
                          .filter(Holder::hasCode)
                          .or(() -> register.journal().pending(id).map(register::after))
                          .stream())
              .map(Holder::describe)
              .toList();
      if (both.size() == 2 && secondId.test(pair.second())) {
        lines.add(
            "one person may have two codes, since an earlier release did not find her: %s and %s. If so, use `quorate roll revoke` on one that has not voted. If both have, tell the returning officer."
                .formatted(both.getFirst(), both.getLast()));
      }
    }
    return lines;
  }
}
