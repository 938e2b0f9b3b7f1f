package org.quorate.registrar.changes;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.quorate.base.Require;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.election.DisplayText;
import org.quorate.protocol.entries.Amendment;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.store.Register;

/**
 * Takes into the journal the amendments that it has lost and the board still has. An amendment
 * names the code that it revokes, and so its member. Who a late member is, only a person can say.
 * Make it after {@link UnansweredChanges} has kept the board's entries.
 */
public final class BoardOnlyChanges {
  private static final int SHOWN = 10;

  private final Register register;

  /** By the code that each revokes. */
  private final Map<Integer, Amendment> next = new HashMap<>();

  /** By the spare that each activates. */
  private final Map<Integer, Amendment> giving = new HashMap<>();

  private final CredentialStates states;

  public BoardOnlyChanges(Register register, CredentialStates states) {
    this.register = register;
    this.states = states;
    Set<Amendment> lost = new LinkedHashSet<>(register.journal().loggedInOrder());
    register.journal().logged().forEach(change -> lost.remove(change.amendment()));
    register.journal().pending().values().forEach(change -> lost.remove(change.amendment()));
    BitSet promised = register.journal().promised();
    for (Amendment one : lost) {
      boolean revokes = one.revoke() != Amendment.NONE;
      boolean gives = one.activate() != Amendment.NONE;
      if ((!revokes || states.revoked().get(one.revoke()))
          && (!gives
              || (states.activated().get(one.activate()) && !promised.get(one.activate())))) {
        next.put(one.revoke(), one);
        giving.put(one.activate(), one);
      }
    }
    next.remove(Amendment.NONE);
    giving.remove(Amendment.NONE);
  }

  /** Follows the members whom the register knows, and returns them as they now stand. */
  List<MemberRow> follow() throws IOException {
    List<MemberRow> members = new ArrayList<>();
    if (!next.isEmpty()) {
      register.forEachMember(
          member -> {
            if (next.containsKey(member.index())) {
              members.add(member);
            }
          });
    }
    List<MemberRow> followed = new ArrayList<>();
    if (!members.isEmpty()) {
      register.file.atOnce(
          () -> {
            for (MemberRow member : members) {
              followed.add(followOn(member));
            }
          });
    }
    return followed;
  }

  private MemberRow followOn(MemberRow member) throws IOException {
    Amendment step = next.get(member.index());
    return step == null ? member : followOn(register.follow(member, step));
  }

  /** The addition from which this spare descends, if the journal has lost that too. */
  private Optional<Amendment> additionOf(int spare) {
    return Optional.ofNullable(giving.get(spare))
        .flatMap(
            step ->
                step.revoke() == Amendment.NONE ? Optional.of(step) : additionOf(step.revoke()));
  }

  private List<Integer> lateMembersCodes() {
    return giving.keySet().stream()
        .filter(spare -> !states.revoked().get(spare) && additionOf(spare).isPresent())
        .sorted()
        .toList();
  }

  /** Sentences to add to the warning that the board has codes which the register lacks. */
  public String advice() {
    List<Integer> late = lateMembersCodes();
    boolean knowsSome = giving.keySet().stream().anyMatch(spare -> additionOf(spare).isEmpty());
    return (knowsSome ? " `quorate roll repost` finds those who had an earlier code." : "")
        + (late.isEmpty()
            ? ""
            : " Name each late member whom you know with `quorate roll correct ID --spare N`, where N is %s%s."
                .formatted(
                    late.stream()
                        .limit(SHOWN)
                        .map(String::valueOf)
                        .collect(Collectors.joining(" or ")),
                    late.size() > SHOWN ? " or another" : ""));
  }

  /** Records that this late member holds this spare, with each amendment that led her to it. */
  void name(MemberRow asked, int spare) throws IOException {
    Require.that(spare >= 0, "a spare's number is not negative.");
    if (register.find(asked.id()).filter(known -> known.index() == spare).isPresent()) {
      return;
    }
    Require.that(
        lateMembersCodes().contains(spare),
        "the spare %d is not the present code of a late member whom this file lacks."
            .formatted(spare));
    IdChange.requireNonePending(register, asked.id());
    MemberRow member = asked.checked().over(register.beforeAddition(asked), register.banding);
    Require.that(
        !member.hasCode(), DisplayText.quoted(asked.id()) + " has another code in this file.");
    int band = register.banding.bandAt(spare);
    Require.that(
        member.at(spare).bandAsked(asked, register.banding) == band,
        "the spare %d is for %s.".formatted(spare, register.banding.describe(band)));
    register.file.atOnce(
        () -> {
          register.withdraw(register.journal().pending(asked.id()).stream().toList());
          var _ = followOn(register.follow(member, additionOf(spare).orElseThrow()));
        });
  }
}
