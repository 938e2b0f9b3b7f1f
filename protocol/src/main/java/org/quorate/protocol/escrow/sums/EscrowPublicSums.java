package org.quorate.protocol.escrow.sums;

import static java.util.stream.Collectors.groupingBy;

import java.util.Arrays;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.quorate.base.Malformed;
import org.quorate.protocol.ballot.VerifiedBallot;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.tally.FinalSums;
import org.quorate.protocol.tally.PublicSums;

/** For each band, the sums of each authority's slots. */
public final class EscrowPublicSums implements PublicSums {
  private final Manifest manifest;
  private final int authorities;
  private final ByBand<List<PackedSlotSums>> bands;

  /** The sums of no ballots. */
  public EscrowPublicSums(Manifest manifest) {
    this.manifest = manifest;
    authorities = manifest.parameters().authorities();
    bands = new ByBand<>(manifest.parameters(), each(PackedSlotSums::plus));
  }

  public static EscrowPublicSums decode(Manifest manifest, byte[] bytes) {
    return Format.ESCROW_PUBLIC_SUMS.read(
        bytes,
        in -> {
          EscrowPublicSums sums = new EscrowPublicSums(manifest);
          sums.bands.read(
              in, lanes -> in.list(sums.authorities, _ -> PackedSlotSums.read(in, lanes)));
          return sums;
        });
  }

  @Override
  public byte[] encode() {
    return encode(bands);
  }

  private static byte[] encode(ByBand<List<PackedSlotSums>> some) {
    return some.write(
            Format.ESCROW_PUBLIC_SUMS.writer(),
            (slots, out) -> slots.forEach(slot -> slot.write(out)))
        .bytes();
  }

  @Override
  public void encodeInPieces(Consumer<byte[]> out) {
    bands.inPieces(piece -> out.accept(encode(piece)));
  }

  @Override
  public void add(List<VerifiedBallot> verified) {
    bands.add(
        verified,
        (lanes, ballots) ->
            ballots.stream()
                .collect(groupingBy(ballot -> ballot.roles().escrow()))
                .values()
                .stream()
                .map(alike -> SlotSums.of(lanes, alike))
                .reduce(each(SlotSums::plus))
                .orElseThrow()
                .stream()
                .map(PackedSlotSums::of)
                .toList());
  }

  @Override
  public void merge(PublicSums other) {
    if (!(other instanceof EscrowPublicSums that)
        || !Arrays.equals(that.manifest.id(), manifest.id())) {
      throw new Malformed("these sums are of another election");
    }
    bands.merge(that.bands);
  }

  @Override
  public long ballots() {
    return bands.totalBallots();
  }

  @Override
  public FinalSums finish() {
    return grouped();
  }

  GroupedSums grouped() {
    return new GroupedSums(manifest, bands);
  }

  ByBand<List<PackedSlotSums>> bands() {
    return bands;
  }

  private static <T> BinaryOperator<List<T>> each(BinaryOperator<T> plus) {
    return (left, right) ->
        IntStream.range(0, left.size())
            .mapToObj(j -> plus.apply(left.get(j), right.get(j)))
            .toList();
  }
}
