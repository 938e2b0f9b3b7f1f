package org.quorate.registrar;

import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.protocol.entries.Amendment;
import org.quorate.registrar.issue.AddressCheck;
import org.quorate.registrar.store.Register;
import org.quorate.registrar.store.RegisterTurns;

/**
 * Tells a mailer which rows of a file of codes have an address that the register has given up. It
 * reads the register again whenever that has changed, since a mailing can last for days.
 * Thread-safe.
 */
public final class CorrectedAddresses {
  /**
   * What has changed since the codes were issued, by roll index. Nobody may change these.
   *
   * @param corrected each corrected member who holds a code, as she is now
   * @param activated the spares that have gone to members
   * @param unsent the spares that may not have left the register
   */
  public record Changes(
      Map<Integer, MemberRow> corrected, BitSet revoked, BitSet activated, BitSet unsent) {}

  private final RegisterTurns turns;
  private Map<String, Object> readAt = Map.of();
  private Changes changes = new Changes(Map.of(), new BitSet(), new BitSet(), new BitSet());

  public CorrectedAddresses(RegisterSession desk) {
    turns = desk.turns();
  }

  public synchronized Changes changes() throws IOException {
    if (!readAt.equals(turns.touched())) {
      try (Register register = turns.openPatiently()) {
        Map<Integer, MemberRow> corrected = new HashMap<>(register.correctedByIndex());
        corrected.remove(Amendment.NONE);
        var states = new CredentialStates(false, new BitSet(), new BitSet(), new BitSet());
        register.journal().logged().forEach(change -> change.markIn(states));
        changes =
            new Changes(corrected, states.revoked(), states.activated(), register.unsentSpares());
        readAt = turns.touched();
      }
    }
    return changes;
  }

  /** Visits the holders of these codes. It reads the whole register, unless all are spares. */
  public void forEachHolder(BitSet codes, Consumer<MemberRow> visitor) throws IOException {
    if (codes.isEmpty()) {
      return;
    }
    Consumer<MemberRow> ifWanted =
        member -> {
          if (member.hasCode() && codes.get(member.index())) {
            visitor.accept(member);
          }
        };
    try (Register register = turns.openPatiently()) {
      if (codes.nextSetBit(0) < turns.manifest.definition().members()) {
        register.forEachMember(ifWanted::accept);
      } else {
        codes.stream()
            .forEach(
                code ->
                    register.journal().holderOf(code).flatMap(register::find).ifPresent(ifWanted));
      }
    }
  }

  /**
   * Whether the member with this code has another address than her row's {@link AddressCheck}.
   *
   * @param index the code's place in the roll
   * @param byPost whether her postal address counts too
   */
  public boolean outdate(int index, String code, String check, boolean byPost) throws IOException {
    MemberRow hers = changes().corrected().get(index);
    if (hers == null) {
      return false;
    }
    return !check.startsWith(
        byPost && AddressCheck.hasPostalColumns(hers.details())
            ? AddressCheck.of(code, hers.email(), hers.details())
            : AddressCheck.ofEmail(code, hers.email()));
  }

  /** Whether the register has seen this code revoked. No correction reaches its row any more. */
  public boolean isRevoked(int index) throws IOException {
    return changes().revoked().get(index);
  }
}
