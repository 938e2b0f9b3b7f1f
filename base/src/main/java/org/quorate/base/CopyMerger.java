package org.quorate.base;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * Makes one whole copy from several that are damaged in different places. First the copies vote on
 * each byte, which mends any amount of damage where most are right. Then each pair is spliced,
 * which mends a few places where only one is. A hash judges every try, so a copy may be a lie.
 */
public final class CopyMerger {
  /** Each piece of a splice doubles the tries. */
  private static final int MAX_PIECES = 6;

  /** Bounds the hashing that lies can cause, to about a second. */
  private static final long MAX_SPLICED_BYTES = 512 << 20;

  /** The length of a thing stands within this many bytes of its start. */
  private static final int HEADER_BYTES = 64;

  private final Predicate<byte[]> isRight;
  private long splicedBytes;

  private CopyMerger(Predicate<byte[]> isRight) {
    this.isRight = isRight;
  }

  /** Mends copies that begin and end where the thing does. */
  public static Optional<byte[]> of(List<byte[]> copies, Predicate<byte[]> isRight) {
    return new CopyMerger(isRight)
        .merge(
            copies.stream().map(ByteBuffer::wrap).toList(),
            copies.stream().mapToInt(copy -> copy.length));
  }

  /**
   * Mends a thing that begins with its own length. Each copy begins where the thing does, and may
   * end too soon or go on past it.
   *
   * @param lengthOf reads the whole length from the first 64 bytes, which may be wrong
   */
  public static Optional<byte[]> ofFramed(
      List<ByteBuffer> copies, ToIntFunction<ByteBuffer> lengthOf, Predicate<byte[]> isRight) {
    List<byte[]> headers = new ArrayList<>(List.of(vote(copies, HEADER_BYTES)));
    copies.forEach(copy -> headers.add(first(copy, HEADER_BYTES)));
    return new CopyMerger(isRight)
        .merge(copies, headers.stream().map(ByteBuffer::wrap).mapToInt(lengthOf));
  }

  private Optional<byte[]> merge(List<ByteBuffer> copies, IntStream claimedLengths) {
    int longest = copies.stream().mapToInt(ByteBuffer::limit).max().orElse(0);
    List<Integer> lengths =
        claimedLengths
            .filter(length -> length > 0 && length <= longest)
            .distinct()
            .boxed()
            .toList();
    return lengths.stream()
        .map(length -> vote(copies, length))
        .filter(isRight)
        .findFirst()
        .or(() -> lengths.stream().flatMap(n -> splicePairs(copies, n).stream()).findFirst());
  }

  /** A copy that has ended has no vote, and a tie goes to the earliest copy. */
  private static byte[] vote(List<ByteBuffer> copies, int length) {
    byte[] winners = new byte[length];
    int[] votes = new int[256];
    for (int at = 0; at < length; at++) {
      int most = 0;
      for (ByteBuffer copy : copies) {
        int count = at < copy.limit() ? ++votes[copy.get(at) & 0xff] : 0;
        if (count > most) {
          most = count;
          winners[at] = copy.get(at);
        }
      }
      for (ByteBuffer copy : copies) {
        if (at < copy.limit()) {
          votes[copy.get(at) & 0xff] = 0;
        }
      }
    }
    return winners;
  }

  private static byte[] first(ByteBuffer copy, int length) {
    byte[] bytes = new byte[length];
    copy.get(0, bytes, 0, Math.min(length, copy.limit()));
    return bytes;
  }

  private Optional<byte[]> splicePairs(List<ByteBuffer> copies, int length) {
    for (int one = 0; one < copies.size(); one++) {
      for (int other = 0; other < one && splicedBytes < MAX_SPLICED_BYTES; other++) {
        Optional<byte[]> whole =
            splice(first(copies.get(one), length), first(copies.get(other), length));
        if (whole.isPresent()) {
          return whole;
        }
      }
    }
    return Optional.empty();
  }

  /** Cuts both at the widest gaps between their differences, and tries each choice of pieces. */
  private Optional<byte[]> splice(byte[] one, byte[] other) {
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
      splicedBytes += mixed.length;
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
