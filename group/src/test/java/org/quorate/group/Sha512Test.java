package org.quorate.group;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class Sha512Test {
  private final Random random = new Random(1);

  @Test
  void everyLengthOfUpToThreeBlocksMatchesTheJdk() throws NoSuchAlgorithmException {
    compare(IntStream.rangeClosed(0, 3 * Sha512.BLOCK_BYTES));
  }

  @Test
  void batchesOfMixedLengthsKeepTheirOrder() throws NoSuchAlgorithmException {
    for (int size = 0; size < 40; size++) {
      compare(random.ints(size, 0, 1 << (1 + size % 12)));
    }
  }

  private void compare(IntStream lengths) throws NoSuchAlgorithmException {
    List<byte[]> inputs = lengths.mapToObj(byte[]::new).toList();
    inputs.forEach(random::nextBytes);
    Object[] expected = inputs.stream().map(MessageDigest.getInstance("SHA-512")::digest).toArray();
    assertArrayEquals(expected, Sha512.hashAll(VectorField.LANES, inputs));
    assertArrayEquals(expected, Sha512.hashAll(1, inputs));
  }
}
