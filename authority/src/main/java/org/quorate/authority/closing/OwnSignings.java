package org.quorate.authority.closing;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.quorate.authority.identity.Authority;
import org.quorate.protocol.entries.ExtensionSignature;
import org.quorate.protocol.entries.Stance;

/**
 * The later deadlines that this authority is known to have signed, and when it last signed each.
 * Its counter must waive them for its close to count. Thread-safe.
 */
final class OwnSignings {
  private final Authority self;
  private final NavigableMap<Instant, Instant> signedAt = new ConcurrentSkipListMap<>();

  OwnSignings(Authority self) {
    this.self = self;
  }

  void hear(List<ExtensionSignature> signatures) {
    signatures.stream()
        .filter(one -> one.authority() == self.number())
        .forEach(one -> signedAt.putIfAbsent(one.deadline(), Instant.EPOCH));
  }

  void hear(Stance stance) {
    if (stance.authority() == self.number()) {
      signedAt.merge(stance.deadline(), stance.signedAt(), (a, b) -> a.isAfter(b) ? a : b);
    }
  }

  /** Cancels every waiver of this deadline that it knows of, or that was given before now. */
  Stance standBy(Instant deadline, Instant now) {
    Instant at =
        signedAt.merge(
            deadline,
            now.truncatedTo(ChronoUnit.MILLIS),
            (last, next) -> next.isAfter(last) ? next : last.plusMillis(1));
    return Stance.sign(self.manifest(), self.number(), self.secrets(), deadline, at, false);
  }

  /** Those after this deadline, as they are now. */
  Map<Instant, Instant> after(Instant deadline) {
    return Map.copyOf(signedAt.tailMap(deadline, false));
  }

  /** Signs a waiver of each that {@link #after} gave. */
  List<Stance> waive(Map<Instant, Instant> signings) {
    return signings.entrySet().stream()
        .map(
            one ->
                Stance.sign(
                    self.manifest(),
                    self.number(),
                    self.secrets(),
                    one.getKey(),
                    one.getValue(),
                    true))
        .toList();
  }
}
