package org.quorate.organiser.registrar;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.stream.Collectors;
import org.quorate.base.Require;
import org.quorate.client.reading.CredentialStates;
import org.quorate.organiser.DisplayText;
import org.quorate.protocol.entries.Amendment;

/**
 * The late members whom another copy of the register added. The board shows their spares and not
 * who they are, so only a person can tell this copy that.
 */
record UnknownMembers(HelpDesk desk, Register register, CredentialStates states) {
  private static final int SHOWN = 10;

  /** The spares that the board shows as given out, to people whom the register does not know. */
  static BitSet sparesIn(Register register, CredentialStates states) {
    BitSet unknown = (BitSet) states.activated().clone();
    unknown.andNot(register.journal().promised());
    if (register.file.onlyReads()) {
      // Any other turn has recorded those that were signed after all.
      register.journal().withdrawn().stream()
          .mapToInt(one -> one.change().activate())
          .filter(spare -> spare != Amendment.NONE)
          .forEach(unknown::clear);
    }
    return unknown;
  }

  private BitSet presentCodes() {
    BitSet codes = sparesIn(register, states);
    codes.andNot(states.revoked());
    return codes;
  }

  /** A sentence to add to the warning of an old copy, or nothing. */
  String advice() {
    BitSet codes = presentCodes();
    return codes.isEmpty()
        ? ""
        : " If that is lost, name each holder whom you know with `quorate roll correct ID --spare N`, where N is %s%s."
            .formatted(
                codes.stream()
                    .limit(SHOWN)
                    .mapToObj(String::valueOf)
                    .collect(Collectors.joining(" or ")),
                codes.cardinality() > SHOWN ? " or another" : "");
  }

  /** Records that this member holds this spare, with each amendment that led her to it. */
  void name(Holder asked, int spare) throws IOException {
    Require.that(spare >= 0, "a spare's number is not negative.");
    if (register.find(asked.id()).filter(known -> known.index() == spare).isPresent()) {
      return;
    }
    requireUnknown(asked, spare);
    BitSet unknown = sparesIn(register, states);
    Deque<Amendment> steps = register.file.aside(() -> stepsTo(spare, unknown));
    register.file.onBothDisks(
        () -> {
          // Another command may have run during that wait.
          Holder member = requireUnknown(asked, spare);
          register.withdraw(register.journal().pending(asked.id()).stream().toList());
          member = member.placedAt(steps.getFirst().activate(), register.banding);
          for (Amendment step : steps) {
            member = register.follow(member, step.activate(), step.cancels());
          }
        });
  }

  /** Returns her record, as yet with no code. */
  private Holder requireUnknown(Holder asked, int spare) {
    String who = DisplayText.quoted(asked.id());
    Require.that(
        presentCodes().get(spare),
        "the spare %d is not the present code of someone whom this file lacks.".formatted(spare));
    IdChange.requireNonePending(register, asked.id());
    Holder member = asked.over(register.beforeAddition(asked), register.banding);
    Require.that(!member.hasCode(), who + " has another code in this file.");
    int band = register.banding.bandAt(spare);
    Require.that(
        member.at(spare).bandAsked(asked, register.banding) == band,
        "the spare %d is for %s.".formatted(spare, register.banding.describe(band)));
    return member;
  }

  /** From her addition on. */
  private Deque<Amendment> stepsTo(int spare, BitSet unknown) throws IOException {
    Deque<Amendment> steps = new ArrayDeque<>();
    for (int code = spare; code != Amendment.NONE; code = steps.getFirst().revoke()) {
      Require.that(
          unknown.get(code),
          "the spare %d is the new code of a member whom this file knows.".formatted(spare));
      steps.addFirst(Amendment.claimed(desk.board().activation(code, desk.patience()).entry()));
    }
    return steps;
  }
}
