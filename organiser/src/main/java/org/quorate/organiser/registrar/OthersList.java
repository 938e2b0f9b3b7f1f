package org.quorate.organiser.registrar;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quorate.base.Require;
import org.quorate.client.orders.AmendmentList;
import org.quorate.election.ElectionFolder;
import org.quorate.protocol.entries.Amendment;

/** The other registrar's list of amendments, as this one's export or repost reads it. */
record OthersList(AmendmentList list) {
  static OthersList read(HelpDesk desk, Register register, Path file) throws IOException {
    desk.requireRequestFits(file);
    AmendmentList list =
        AmendmentList.read(file, desk.board().manifest(), ElectionFolder.open(desk.election()));
    int other = AmendmentList.otherThan(register.signer.number());
    Require.that(list.registrar() == other, file + " is not from registrar " + other + ".");
    return new OthersList(list);
  }

  /** Those that she has seen logged, or else the rest. */
  List<Amendment> amendments(boolean logged) {
    return list.amendments().stream()
        .filter(one -> one.logged() == logged)
        .map(AmendmentList.Signed::amendment)
        .toList();
  }

  /** The logged ones that a restore can put back from this list alone. */
  Stream<Amendment> signedByBoth() {
    return list.amendments().stream()
        .filter(one -> one.logged() && one.others().isPresent())
        .map(AmendmentList.Signed::amendment);
  }

  /**
   * Signs the lost changes that the other calls logged, and on which neither file has this
   * registrar's signature. That rests on the other's word, so the first run only shows them.
   */
  List<AmendmentList.Signed> signLost(
      HelpDesk desk, Register register, AmendmentList own, Predicate<Amendment> isInLog)
      throws IOException {
    Set<Amendment> signed =
        own.amendments().stream().map(AmendmentList.Signed::amendment).collect(Collectors.toSet());
    List<Amendment> lost =
        list.amendments().stream()
            .filter(one -> one.logged() && one.others().isEmpty())
            .map(AmendmentList.Signed::amendment)
            .filter(one -> !signed.contains(one) && !isInLog.test(one))
            .toList();
    if (lost.isEmpty()) {
      return List.of();
    }
    Map<Integer, String> holders = holders(register);
    Doubts doubts = new Doubts(register, desk.turns().path, true);
    for (Amendment one : lost) {
      String who = holders.getOrDefault(one.revoke(), "a late member");
      doubts.add(
          one.toString(),
          one.revoke() == Amendment.NONE
              ? "a late member got the spare " + one.activate() + "."
              : who
                  + (one.activate() == Amendment.NONE
                      ? " was taken off the roll."
                      : " got a new code."));
    }
    if (!doubts.arePassed()) {
      doubts.noteShown();
      throw new IllegalArgumentException(
          "registrar %d's list has changes that this file lacks:\n%s\nIf you had agreed to each, run this again to sign them."
              .formatted(list.registrar(), String.join("\n", doubts.lines())));
    }
    return lost.stream()
        .map(one -> new AmendmentList.Signed(one, true, register.signer.signature(one)))
        .toList();
  }

  /** Whose each code is that the list revokes. */
  private Map<Integer, String> holders(Register register) throws IOException {
    Set<Integer> revoked =
        amendments(true).stream().map(Amendment::revoke).collect(Collectors.toSet());
    Map<Integer, String> holders = new HashMap<>();
    register.forEachMember(
        member -> {
          if (member.hasCode() && revoked.contains(member.index())) {
            holders.put(member.index(), member.describe());
          }
        });
    for (Amendment one : amendments(true)) {
      if (one.revoke() != Amendment.NONE) {
        holders.computeIfAbsent(one.activate(), _ -> holders.get(one.revoke()));
      }
    }
    return holders;
  }
}
