package org.quorate.organiser.registrar;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.quorate.client.reading.CredentialStates;
import org.quorate.protocol.entries.Amendment;

/**
 * Brings a register up to the amendments that the board has, and that it does not wait for: those
 * of another copy, and requests that it had withdrawn. An amendment names the code that it revokes,
 * and so its member. Only a newcomer cannot be known by it.
 */
record MissedChanges(HelpDesk desk, Register register, CredentialStates states) {
  void follow() throws IOException {
    Map<Integer, byte[]> entries = entriesOf(unknownSpares().stream().boxed().toList());
    // Another command may have followed some during that wait.
    BitSet unknown = unknownSpares();
    entries.keySet().removeIf(spare -> !unknown.get(spare));
    for (ChangeJournal.Withdrawn one : register.journal().withdrawn()) {
      if (isOwn(one.change(), entries.get(one.change().activate()))) {
        register.loggedAfterAll(one);
        entries.remove(one.change().activate());
      }
    }
    followReplacements(entries.values().stream().map(Amendment::claimed).toList());
    // Someone holds each of them, so the file must not.
    register.erase(entries.keySet());
    followRevocations();
  }

  private BitSet unknownSpares() {
    BitSet spares = register.freeSpares();
    spares.and(states.activated());
    return spares;
  }

  private Map<Integer, byte[]> entriesOf(List<Integer> spares) throws IOException {
    List<Callable<byte[]>> questions = new ArrayList<>();
    spares.forEach(
        spare -> questions.add(() -> desk.board().activation(spare, desk.patience()).entry()));
    Map<Integer, byte[]> entries = new HashMap<>();
    for (Future<byte[]> answer : ChangePoster.askAll(register, questions)) {
      entries.put(spares.get(entries.size()), ChangePoster.shown(answer));
    }
    return entries;
  }

  private boolean isOwn(Register.Change change, byte @Nullable [] entry) {
    int now = register.find(change.holder().id()).map(Holder::index).orElse(Amendment.NONE);
    return entry != null
        && now == change.holder().index()
        && Arrays.equals(
            register.signer.signature(change),
            Amendment.signatureIn(entry, register.signer.number()));
  }

  private void followReplacements(List<Amendment> amendments) throws IOException {
    Map<Integer, Amendment> next = new HashMap<>();
    amendments.forEach(one -> next.put(one.revoke(), one));
    next.remove(Amendment.NONE);
    List<Holder> members = holdersOf(next.keySet());
    if (!members.isEmpty()) {
      register.file.atOnce(
          () -> {
            for (Holder first : members) {
              for (Holder now = first; next.containsKey(now.index()); ) {
                Amendment step = Objects.requireNonNull(next.get(now.index()));
                now = register.follow(now, step.activate(), step.cancels());
              }
            }
          });
    }
  }

  /**
   * A code that is revoked with no successor was taken off the roll. One answer could show half of
   * a replacement that is being logged, so a second must show no further spare.
   */
  private void followRevocations() throws IOException {
    if (unexplained().isEmpty()) {
      return;
    }
    BitSet further =
        register.file.aside(() -> CredentialStates.ask(desk.board(), desk.patience())).activated();
    further.andNot(states.activated());
    if (!further.isEmpty()) {
      return;
    }
    Set<Integer> revoked = unexplained();
    Predicate<Register.Change> isDone =
        change -> change.activate() == Amendment.NONE && revoked.contains(change.holder().index());
    register.logged(register.journal().pending().values().stream().filter(isDone).toList());
    for (ChangeJournal.Withdrawn one : register.journal().withdrawn()) {
      if (isDone.test(one.change())) {
        register.loggedAfterAll(one);
      }
    }
    for (Holder member : holdersOf(unexplained())) {
      var _ = register.follow(member, Amendment.NONE, false);
    }
  }

  /** The codes of its members that the board shows as revoked, and the journal does not. */
  private Set<Integer> unexplained() {
    BitSet codes = register.journal().promised();
    codes.set(0, desk.board().manifest().definition().members());
    codes.and(states.revoked());
    register.journal().logged().stream()
        .map(Register.Change::holder)
        .filter(Holder::hasCode)
        .forEach(member -> codes.clear(member.index()));
    return codes.stream().boxed().collect(Collectors.toSet());
  }

  private List<Holder> holdersOf(Set<Integer> codes) throws IOException {
    List<Holder> members = new ArrayList<>();
    if (!codes.isEmpty()) {
      register.forEachMember(
          member -> {
            if (codes.contains(member.index())) {
              members.add(member);
            }
          });
    }
    return members;
  }
}
