package org.quorate.protocol.standby.sums;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.quorate.base.ByteWriter;
import org.quorate.base.Malformed;
import org.quorate.group.Point;
import org.quorate.protocol.ballot.FreshSlot;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.ballot.VerifiedBallot;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.encoding.Sizes;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.masking.Mask;
import org.quorate.protocol.standby.StandbyMasks;
import org.quorate.protocol.standby.VerifiedStandbyBallot;
import org.quorate.protocol.tally.Opening;
import org.quorate.protocol.tally.PrivateSums;
import org.quorate.protocol.tally.PublicSums;

/** One authority's sums of its own masks, M_j and W_j, which are its opening. */
public final class StandbyPrivateSums implements PrivateSums {
  private final Manifest manifest;
  private final int authority;
  private final AuthoritySecrets secrets;
  private Mask sum;
  private long ballots;

  /** The sums of no ballots. */
  public StandbyPrivateSums(Manifest manifest, int authority, AuthoritySecrets secrets) {
    this.manifest = manifest;
    this.authority = authority;
    this.secrets = secrets.requireOf(manifest.definition(), authority);
    sum = Mask.zero(manifest.parameters().lanes());
  }

  public static StandbyPrivateSums decode(
      Manifest manifest, int authority, AuthoritySecrets secrets, byte[] bytes) {
    return Format.PRIVATE_SUMS.read(
        bytes,
        in -> {
          if (!Arrays.equals(in.bytes32(), manifest.id()) || in.u8() != authority) {
            throw in.malformed("they are of another election or authority");
          }
          StandbyPrivateSums sums = new StandbyPrivateSums(manifest, authority, secrets);
          sums.ballots = in.u64();
          sums.sum =
              new Mask(
                  FieldCodec.scalars(in, manifest.parameters().lanes()), FieldCodec.scalar(in));
          return sums;
        });
  }

  @Override
  public byte[] encode() {
    ByteWriter out = Format.PRIVATE_SUMS.writer().raw(manifest.id()).u8(authority).u64(ballots);
    return out.raw(FieldCodec.encode(sum.values())).raw(sum.blinding().encode()).bytes();
  }

  @Override
  public void add(List<VerifiedBallot> verified) {
    List<VerifiedStandbyBallot> standby = new ArrayList<>();
    for (VerifiedBallot any : verified) {
      VerifiedStandbyBallot ballot = (VerifiedStandbyBallot) any;
      Slot slot = ballot.ballot().slots().get(authority - 1);
      if (slot instanceof FreshSlot fresh) {
        sum = sum.plus(Mask.fresh(manifest, secrets, ballot.ballot().name(), fresh.serial()));
      } else if (slot.kind() == Slot.Kind.STANDBY) {
        standby.add(ballot);
      }
    }
    if (!standby.isEmpty()) {
      addStandby(standby);
    }
    ballots += verified.size();
  }

  @Override
  public void merge(PrivateSums any) {
    if (!(any instanceof StandbyPrivateSums other)
        || other.authority != authority
        || !Arrays.equals(other.manifest.id(), manifest.id())) {
      throw new Malformed("these sums are of another election or authority");
    }
    sum = sum.plus(other.sum);
    ballots += other.ballots;
  }

  @Override
  public boolean opens(PublicSums sums) {
    return sums.ballots() == ballots && sums.finish().isOpenedBy(opening(1, new byte[Sizes.HASH]));
  }

  @Override
  public List<Opening> open(PublicSums sums, long closeSize, byte[] closeRoot) {
    if (!opens(sums)) {
      throw PrivateSums.mismatch(authority);
    }
    return List.of(opening(closeSize, closeRoot));
  }

  private StandbyOpening opening(long closeSize, byte[] closeRoot) {
    return new StandbyOpening(authority, closeSize, closeRoot, sum.values(), sum.blinding());
  }

  @Override
  public String toString() {
    return "PrivateSums[hidden]";
  }

  private void addStandby(List<VerifiedStandbyBallot> standby) {
    Point[] keys = standby.stream().map(VerifiedStandbyBallot::memberKey).toArray(Point[]::new);
    Point[] shared = Point.multiplyAll(secrets.standby(), keys);
    for (int i = 0; i < shared.length; i++) {
      int member = standby.get(i).member();
      List<Mask> pads =
          StandbyMasks.pads(
              manifest.definitionHash(), manifest.parameters(), member, authority, shared[i]);
      sum = sum.plus(StandbyMasks.at(pads, standby.get(i).commitments().x()));
    }
  }
}
