package org.quorate.replica.sequencer;

import java.util.Comparator;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Makes one whole copy from two that are damaged in different places. */
final class CopyMerger {
  /** Each piece doubles the tries, and a liar's copy must stay cheap to refuse. */
  private static final int MAX_PIECES = 6;

  private CopyMerger() {}

  /** Cuts both at the widest gaps between their differences, and tries each choice of pieces. */
  static Optional<byte[]> of(byte[] one, byte[] other, Predicate<byte[]> isRight) {
    if (one.length != other.length) {
      return Optional.empty();
    }
    int[] differing = IntStream.range(0, one.length).filter(at -> one[at] != other[at]).toArray();
    int[] starts =
        IntStream.concat(
                IntStream.of(0),
                IntStream.range(1, differing.length)
                    .filter(
                        i -> differing[i] - differing[i - 1] > 1 || differing.length <= MAX_PIECES)
                    .boxed()
                    .sorted(Comparator.comparingInt(i -> differing[i - 1] - differing[i]))
                    .limit(MAX_PIECES - 1)
                    .mapToInt(i -> differing[i]))
            .sorted()
            .toArray();
    for (int choice = 0; choice < 1 << starts.length; choice++) {
      byte[] mixed = one.clone();
      for (int piece = 0; piece < starts.length; piece++) {
        int end = piece + 1 < starts.length ? starts[piece + 1] : one.length;
        if ((choice >> piece & 1) == 1) {
          System.arraycopy(other, starts[piece], mixed, starts[piece], end - starts[piece]);
        }
      }
      if (isRight.test(mixed)) {
        return Optional.of(mixed);
      }
    }
    return Optional.empty();
  }
}
