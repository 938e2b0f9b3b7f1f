package org.quorate.election;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.quorate.group.Entropy;
import org.quorate.tlog.Sha256;

/**
 * Finds repeats among millions of values in 8 bytes a value. Equal fingerprints are suspects only:
 * the caller compares those few values themselves. The hash is salted, so that nobody can craft
 * values that are all suspects.
 */
public final class Fingerprints {
  private final byte[] salt = Entropy.bytes(16);

  public long of(byte[] value) {
    return ByteBuffer.wrap(Sha256.of(salt, value)).getLong();
  }

  /** Tells which fingerprints occur more than once. It sorts the array in place. */
  public static Suspects suspects(long[] fingerprints) {
    Arrays.sort(fingerprints);
    return new Suspects(
        IntStream.range(1, fingerprints.length)
            .filter(i -> fingerprints[i] == fingerprints[i - 1])
            .filter(i -> i == 1 || fingerprints[i] != fingerprints[i - 2])
            .mapToLong(i -> fingerprints[i])
            .toArray());
  }

  /** The fingerprints that occurred more than once. */
  public static final class Suspects implements LongPredicate {
    private final long[] sorted;

    private Suspects(long[] sorted) {
      this.sorted = sorted;
    }

    public boolean isEmpty() {
      return sorted.length == 0;
    }

    @Override
    public boolean test(long fingerprint) {
      return Arrays.binarySearch(sorted, fingerprint) >= 0;
    }
  }
}
