package org.quorate.protocol.masking;

import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.quorate.group.FixedBase;
import org.quorate.group.Scalar;
import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.batch.Refusal;

/**
 * A lie that the voter verified herself. Nobody's word makes one, so she may act on it for good.
 *
 * @param authority the liar's number
 */
public record Blame(int authority, Role role, String cause) {
  /** What the liar was doing. */
  public enum Role {
    /** Handing out a mask: go without it. */
    MASK,
    /** Sealing: choose another sealer. */
    SEALER
  }

  /**
   * Judges the k that a sealer revealed. It blames an authority only if k is the session's.
   *
   * @param wrongMasks gives the authorities whose masks that k shows to be wrong
   * @throws Refusal.Refused if the sealer lied
   */
  public static List<Blame> forMismatch(
      SessionName name, Scalar k, Supplier<List<Integer>> wrongMasks) {
    if (!Arrays.equals(FixedBase.BASE.multiply(k).encode(), name.id())) {
      throw Refusal.INVALID.because("the sealer revealed a key that is not the session's");
    }
    List<Integer> wrong = wrongMasks.get();
    if (wrong.isEmpty()) {
      throw Refusal.INVALID.because("the sealer reported a mismatch where there is none");
    }
    return wrong.stream()
        .map(j -> new Blame(j, Role.MASK, "its mask does not match its commitment"))
        .toList();
  }
}
