package org.quorate.registrar.migration;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.quorate.registrar.DeskProposal;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.search.Likeness;
import org.quorate.registrar.store.ChangeJournal;
import org.quorate.registrar.store.RegisterBuilder;
import org.quorate.registrar.store.RegisterTables;
import org.quorate.registrar.store.RegisterTurns;

/**
 * Migrates a register of format 4. Its index could lack members, who could then be added again, or
 * have their ids given to others.
 */
public final class UnkeyedRegister {
  private final RegisterTables old;
  private final RegisterBuilder fresh;
  private final Consumer<String> tell;
  private final ChangeJournal journal;

  /** {@code fresh} has the old journal's lines already. */
  public UnkeyedRegister(RegisterTables old, RegisterBuilder fresh, Consumer<String> tell)
      throws IOException {
    this.old = old;
    this.fresh = fresh;
    this.tell = tell;
    journal = RegisterTurns.replay(old);
  }

  public void mend() throws IOException {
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
      for (MemberRow row : old.with(Likeness.idTerm(id))) {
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
    Map<String, MemberRow> amended = new HashMap<>();
    ChangeJournal again = new ChangeJournal();
    old.readJournal(
        (_, line) ->
            again.apply(
                line.getFirst(), line.subList(1, line.size()), now -> amended.put(now.id(), now)));
    journal.pending().forEach((id, change) -> amended.put(id, change.holder()));
    Likeness like = new Likeness(amended.values().stream());
    Set<MemberRow> missed = new HashSet<>(old.unindexed());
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

  private void copyMissed(MemberRow member, boolean idIsTaken, Likeness amended)
      throws IOException {
    String id = idIsTaken ? member.id() + SecondCodes.FIRST_CODE : member.id();
    fresh.member(member.withId(id));
    if (idIsTaken) {
      fresh.copyLine(ChangeJournal.TWINS, List.of(id, member.id()));
    }
    for (MemberRow other : amended.othersLike(member)) {
      fresh.copyLine(ChangeJournal.TWINS, List.of(id, other.id()));
    }
  }
}
