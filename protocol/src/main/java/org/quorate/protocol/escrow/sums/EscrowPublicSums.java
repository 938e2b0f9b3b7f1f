package org.quorate.protocol.escrow.sums;

import static java.util.stream.Collectors.groupingBy;

import java.util.Arrays;
import java.util.List;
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
  private final ByBand<List<SlotSums>> bands;

  /** The sums of no ballots. */
  public EscrowPublicSums(Manifest manifest) {
    this.manifest = manifest;
    authorities = manifest.parameters().authorities();
    bands = new ByBand<>(manifest.parameters(), EscrowPublicSums::plus);
  }

  public static EscrowPublicSums decode(Manifest manifest, byte[] bytes) {
    return Format.ESCROW_PUBLIC_SUMS.read(
        bytes,
        in -> {
          EscrowPublicSums sums = new EscrowPublicSums(manifest);
          sums.bands.read(in, lanes -> in.list(sums.authorities, _ -> SlotSums.read(in, lanes)));
          return sums;
        });
  }

  @Override
  public byte[] encode() {
    return bands
        .write(
            Format.ESCROW_PUBLIC_SUMS.writer(),
            (slots, out) -> slots.forEach(slot -> slot.write(out)))
        .bytes();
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
                .reduce(EscrowPublicSums::plus)
                .orElseThrow());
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

  ByBand<List<SlotSums>> bands() {
    return bands;
  }

  private static List<SlotSums> plus(List<SlotSums> left, List<SlotSums> right) {
    return IntStream.range(0, left.size()).mapToObj(j -> left.get(j).plus(right.get(j))).toList();
  }
}
