package org.quorate.base;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

  private boolean mends(byte[]... copies) {
    return CopyMerger.of(List.of(copies), mixed -> Arrays.equals(mixed, whole)).isPresent();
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
  void anyNumberOfFlipsIsMendedWhereMostCopiesAreRight() {
    byte[][] copies =
        IntStream.range(0, 3)
            .mapToObj(k -> flipped(IntStream.range(0, 2000).map(i -> 9 * i + 3 * k).toArray()))
            .toArray(byte[][]::new);
    assertTrue(mends(copies));
  }

  @Test
  void aLiarWhoSidesWithTheDamageOrGivesAnotherLengthDoesNotPreventIt() {
    assertTrue(mends(flipped(7, 900), flipped(7), flipped(900)));
    assertTrue(mends(new byte[30_000], flipped(7), flipped(900), new byte[0]));
  }

  @Test
  void aFramedThingIsMendedThoughItsLengthIsWrongInEveryCopy() {
    ByteBuffer.wrap(whole).putInt(1000);
    byte[] thing = Arrays.copyOf(whole, 1000);
    List<ByteBuffer> copies =
        Stream.of(flipped(0), Arrays.copyOf(flipped(2), 500), flipped(3, 1001))
            .map(ByteBuffer::wrap)
            .toList();
    assertArrayEquals(
        thing,
        CopyMerger.ofFramed(copies, frame -> frame.getInt(0), made -> Arrays.equals(made, thing))
            .orElseThrow());
  }

  @Test
  void theSameDamageInBothOrAnotherLengthIsNot() {
    assertFalse(mends(flipped(7, 100), flipped(7)));
    assertFalse(mends(flipped(7), new byte[3]));
  }
}
