package org.quorate.replica.sequencer;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CopyMergerTest {
  private final Random random = new Random(1);
  private final byte[] whole = new byte[20_000];

  CopyMergerTest() {
    random.nextBytes(whole);
  }

  private byte[] flipped(int... offsets) {
    byte[] copy = whole.clone();
    Arrays.stream(offsets).forEach(at -> copy[at] ^= 1);
    return copy;
  }

  private boolean mends(byte[] one, byte[] other) {
    return CopyMerger.of(one, other, mixed -> Arrays.equals(mixed, whole)).isPresent();
  }

  @Test
  void aFewFlippedBitsInEachCopyAreMendedEvenSideBySide() {
    assertTrue(mends(flipped(7), flipped(8)));
    for (int round = 0; round < 200; round++) {
      int[] at = random.ints(0, whole.length).distinct().limit(6).toArray();
      assertTrue(mends(flipped(at[0], at[1], at[2]), flipped(at[3], at[4], at[5])));
    }
  }

  @Test
  void soIsALostSectorInEach() {
    byte[] one = whole.clone();
    byte[] other = whole.clone();
    Arrays.fill(one, 0, 4096, (byte) 0);
    Arrays.fill(other, 8192, 12_288, (byte) 0);
    assertTrue(mends(one, other));
  }

  @Test
  void theSameDamageInBothOrAnotherLengthIsNot() {
    assertFalse(mends(flipped(7, 100), flipped(7)));
    assertFalse(mends(flipped(7), new byte[3]));
  }
}
