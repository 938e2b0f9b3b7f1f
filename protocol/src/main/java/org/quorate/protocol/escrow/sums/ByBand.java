package org.quorate.protocol.escrow.sums;

import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.protocol.ballot.VerifiedBallot;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.escrow.VerifiedEscrowBallot;

/**
 * A sum and a number of ballots for each band that has any. The groups are known only at the close,
 * and a band's weight is applied then, once. Not thread-safe.
 *
 * @param <T> an immutable sum
 */
final class ByBand<T> {
  private static final int BANDS_IN_A_PIECE = 16;

  private final Parameters parameters;
  private final BinaryOperator<T> plus;
  private final SortedMap<Integer, T> sums = new TreeMap<>();
  private final SortedMap<Integer, Long> ballots = new TreeMap<>();

  ByBand(Parameters parameters, BinaryOperator<T> plus) {
    this.parameters = parameters;
    this.plus = plus;
  }

  /** {@code sum} takes a band's number of lanes, and some of its ballots. */
  void add(List<VerifiedBallot> verified, BiFunction<Integer, List<VerifiedEscrowBallot>, T> sum) {
    verified.stream()
        .map(VerifiedEscrowBallot.class::cast)
        .collect(groupingBy(ballot -> parameters.band(ballot.member())))
        .forEach((band, own) -> add(band, own.size(), sum.apply(lanes(band), own)));
  }

  void merge(ByBand<T> other) {
    other.sums.forEach((band, sum) -> add(band, other.ballots.getOrDefault(band, 0L), sum));
  }

  /** Gives them a few bands at a time. */
  void inPieces(Consumer<ByBand<T>> out) {
    for (List<Integer> some :
        sums.keySet().stream().gather(Gatherers.windowFixed(BANDS_IN_A_PIECE)).toList()) {
      ByBand<T> piece = new ByBand<>(parameters, plus);
      piece.sums.putAll(sums.subMap(some.getFirst(), some.getLast() + 1));
      piece.ballots.putAll(ballots.subMap(some.getFirst(), some.getLast() + 1));
      out.accept(piece);
    }
  }

  Map<Integer, T> sums() {
    return sums;
  }

  Map<Integer, Long> ballots() {
    return ballots;
  }

  long totalBallots() {
    return ballots.values().stream().mapToLong(Long::longValue).sum();
  }

  /** {@code sum} reads the sum of a band with so many lanes. */
  void read(ByteReader in, IntFunction<T> sum) {
    int least = 0;
    for (int left = in.u16(); left > 0; left--) {
      int band = Parameters.within(in.u16(), least, bands() - 1, "the next band");
      int size = parameters.sections().bands().get(band).size();
      add(band, Parameters.within(in.u32(), 1, size, "a band's ballots"), sum.apply(lanes(band)));
      least = band + 1;
    }
  }

  ByteWriter write(ByteWriter out, BiConsumer<T, ByteWriter> sum) {
    out.u16(sums.size());
    sums.forEach((band, own) -> sum.accept(own, out.u16(band).u32(ballots.getOrDefault(band, 0L))));
    return out;
  }

  private void add(int band, long count, T sum) {
    sums.merge(band, sum, plus);
    ballots.merge(band, count, Long::sum);
  }

  private int bands() {
    return parameters.sections().bands().size();
  }

  private int lanes(int band) {
    return parameters.shapeOfBand(band).lanes();
  }
}
