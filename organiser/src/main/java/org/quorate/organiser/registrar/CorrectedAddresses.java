package org.quorate.organiser.registrar;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Tells a mailer which rows of a file of codes have an address that the register has given up. It
 * reads the register again whenever that has changed, since a mailing can last for days.
 * Thread-safe.
 */
public final class CorrectedAddresses {
  private final RegisterTurns turns;
  private Map<String, Object> readAt = Map.of();
  private Map<Integer, Holder> byIndex = Map.of();
  private Set<Integer> revoked = Set.of();

  public CorrectedAddresses(HelpDesk desk) throws IOException {
    turns = desk.turns();
    var _ = current();
  }

  private synchronized Map<Integer, Holder> current() throws IOException {
    if (!readAt.equals(turns.touched())) {
      try (Register register = turns.openPatiently()) {
        byIndex = register.correctedByIndex();
        revoked =
            register.journal().logged().stream()
                .map(change -> change.holder().index())
                .collect(Collectors.toSet());
        readAt = turns.touched();
      }
    }
    return byIndex;
  }

  /**
   * Whether the member with this code has another address than her row's {@link AddressCheck}.
   *
   * @param index the code's place in the roll
   * @param byPost whether her postal address counts too
   */
  public boolean outdate(int index, String code, String check, boolean byPost) throws IOException {
    Holder hers = current().get(index);
    if (hers == null) {
      return false;
    }
    return !check.startsWith(
        byPost && !hers.details().postalHeadings().isEmpty()
            ? AddressCheck.of(code, hers.email(), hers.details())
            : AddressCheck.ofEmail(code, hers.email()));
  }

  /** Whether the register has seen this code revoked. No correction reaches its row any more. */
  public synchronized boolean isRevoked(int index) throws IOException {
    var _ = current();
    return revoked.contains(index);
  }

  /** By roll index, each corrected member as she is now, and nobody for each revoked code. */
  public synchronized Map<Integer, Optional<Holder>> changes() throws IOException {
    Map<Integer, Optional<Holder>> all = new HashMap<>();
    current().forEach((index, member) -> all.put(index, Optional.of(member)));
    revoked.forEach(index -> all.put(index, Optional.empty()));
    return all;
  }
}
