package org.quorate.protocol.escrow.sums;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.quorate.base.ByteWriter;
import org.quorate.base.Malformed;
import org.quorate.group.FixedBase;
import org.quorate.group.MultiScalar;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.group.Sums;
import org.quorate.protocol.ballot.VerifiedBallot;
import org.quorate.protocol.definition.Lane;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.masking.Mask;
import org.quorate.protocol.tally.Opening;
import org.quorate.protocol.tally.PrivateSums;
import org.quorate.protocol.tally.PublicSums;

/**
 * For each band, the sum of one authority's masks in its fresh slots. They leave this class only
 * together with its decryption of the escrow slots: apart, they would open the one kind without the
 * other, and an authority that gave one mask would show its share of that ballot.
 */
public final class EscrowPrivateSums implements PrivateSums {
  private final Manifest manifest;
  private final Parameters parameters;
  private final int authority;
  private final AuthoritySecrets secrets;
  private final ByBand<Mask> bands;

  /** The sums of no ballots. */
  public EscrowPrivateSums(Manifest manifest, int authority, AuthoritySecrets secrets) {
    this.manifest = manifest;
    this.authority = authority;
    this.secrets = secrets.requireOf(manifest.definition(), authority);
    parameters = manifest.parameters();
    bands = new ByBand<>(parameters, Mask::plus);
  }

  public static EscrowPrivateSums decode(
      Manifest manifest, int authority, AuthoritySecrets secrets, byte[] bytes) {
    return Format.ESCROW_PRIVATE_SUMS.read(
        bytes,
        in -> {
          if (!Arrays.equals(in.bytes32(), manifest.id()) || in.u8() != authority) {
            throw in.malformed("they are of another election or authority");
          }
          EscrowPrivateSums sums = new EscrowPrivateSums(manifest, authority, secrets);
          sums.bands.read(
              in, lanes -> new Mask(FieldCodec.scalars(in, lanes), FieldCodec.scalar(in)));
          return sums;
        });
  }

  @Override
  public byte[] encode() {
    return encode(bands);
  }

  private byte[] encode(ByBand<Mask> some) {
    ByteWriter start = Format.ESCROW_PRIVATE_SUMS.writer().raw(manifest.id()).u8(authority);
    return some.write(
            start,
            (sum, out) -> out.raw(FieldCodec.encode(sum.values())).raw(sum.blinding().encode()))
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
                .filter(ballot -> ballot.ballot().slots().get(authority - 1).isFresh())
                .map(ballot -> ballot.mask(authority, secrets))
                .reduce(Mask.zero(lanes), Mask::plus));
  }

  @Override
  public void merge(PrivateSums other) {
    if (!(other instanceof EscrowPrivateSums that)
        || that.authority != authority
        || !Arrays.equals(that.manifest.id(), manifest.id())) {
      throw new Malformed("these sums are of another election or authority");
    }
    bands.merge(that.bands);
  }

  /** It checks all bands at once, each with a random factor. */
  @Override
  public boolean opens(PublicSums any) {
    if (!(any instanceof EscrowPublicSums sums)
        || !sums.bands().ballots().equals(bands.ballots())) {
      return false;
    }
    Mask mixed = Mask.zero(parameters.lanes());
    MultiScalar commitments = new MultiScalar();
    for (var band : sums.bands().sums().entrySet()) {
      Scalar factor = Scalar.random128();
      mixed = mixed.plus(ofBand(band.getKey(), factor));
      commitments.add(factor, band.getValue().get(authority - 1).commitment());
    }
    Sums committed = new Sums();
    manifest.generators().com(committed.next(), mixed.values(), mixed.blinding());
    return committed.evaluate()[0].equals(commitments.evaluate());
  }

  @Override
  public List<Opening> open(PublicSums sums, long closeSize, byte[] closeRoot) {
    if (!opens(sums)) {
      throw PrivateSums.mismatch(authority);
    }
    GroupedSums grouped = ((EscrowPublicSums) sums).grouped();
    return IntStream.range(0, grouped.parts())
        .mapToObj(part -> new OpeningStatement.Heading(authority, closeSize, closeRoot, part))
        .map(heading -> open(grouped, heading))
        .toList();
  }

  @Override
  public String toString() {
    return "PrivateSums[hidden]";
  }

  private Opening open(GroupedSums grouped, OpeningStatement.Heading heading) {
    List<GroupSums> groups = grouped.of(authority, heading.part());
    List<Mask> masks = grouped.groupsOf(heading.part()).stream().map(this::ofGroup).toList();
    Scalar minusKey = secrets.escrow(manifest.definitionHash(), authority).negate();
    Sums shares = new Sums();
    for (int g = 0; g < groups.size(); g++) {
      GroupSums group = groups.get(g);
      for (int l = 0; l < group.lanes().size(); l++) {
        shares
            .next()
            .add(group.post().get(l))
            .add(masks.get(g).values().get(group.lanes().get(l).number()).negate(), FixedBase.BASE)
            .add(minusKey, group.eph().get(l));
      }
    }
    List<Point> open = List.of(shares.evaluate());
    OpeningStatement statement = new OpeningStatement(manifest, heading, groups, open);
    EscrowOpening.Responses proof = statement.prove(secrets, masks);
    if (!statement.isProvenBy(proof)) {
      throw PrivateSums.mismatch(authority);
    }
    return new EscrowOpening(
        authority, heading.closeSize(), heading.closeRoot(), heading.part(), open, proof);
  }

  /** SumM and SumR, over all the election's lanes. */
  Mask ofGroup(SectionGroup group) {
    return group.bands().stream()
        .map(band -> ofBand(band, Scalar.of(parameters.sections().bands().get(band).weight())))
        .reduce(Mask.zero(parameters.lanes()), Mask::plus);
  }

  /** A multiple of a band's sum, over all the election's lanes. */
  private Mask ofBand(int band, Scalar factor) {
    Mask own = requireNonNull(bands.sums().get(band)).times(factor);
    List<Lane> lanes = parameters.shapeOfBand(band).ownLanes();
    List<Scalar> values = new ArrayList<>(Collections.nCopies(parameters.lanes(), Scalar.ZERO));
    for (int l = 0; l < lanes.size(); l++) {
      values.set(lanes.get(l).number(), own.values().get(l));
    }
    return new Mask(values, own.blinding());
  }
}
