package org.quorate.protocol.masking;

import java.util.List;
import org.quorate.group.Entropy;
import org.quorate.group.FixedBase;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.group.Schnorr;
import org.quorate.protocol.batch.StagedBatch;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;

/**
 * An order for masks that a sealer places under keys of its own, to see whether the other
 * authorities' masks are good. To them it looks like any member's.
 */
public final class TrialOrder {
  private final Manifest manifest;
  private final Scalar k = Scalar.random();
  private final UnwrapKey key = UnwrapKey.draw(1, Entropy.secure()).getFirst();
  private final MaskJob job;
  private final HiddenSeeds seeds;
  private final HiddenPart hidden;

  public TrialOrder(Manifest manifest, int sealer, HiddenPart hidden) {
    this.hidden = hidden;
    this.manifest = manifest;
    int member = Entropy.secure().nextInt(manifest.parameters().voters());
    job = new MaskJob(member, sealer, FixedBase.BASE.multiply(k).encode(), key.wrapKey());
    seeds = HiddenSeeds.of(manifest, k);
  }

  public MaskJob job(int authority) {
    return job.with(seeds.get(authority));
  }

  /** Whether a member could make a ballot with this wrapped note. */
  public boolean isGood(int authority, byte[] wrapped) {
    try {
      byte[] note = key.wrapping(manifest, job(authority), authority, wrapped).unwrap(wrapped);
      Parameters parameters = manifest.parameters();
      MaskReply reply =
          MaskReply.decode(
              parameters.shape(job.member()), MaskNote.decode(parameters, note).mask());

      Mask whole =
          hidden
              .of(manifest, job.name(), authority, reply.serial(), seeds.get(authority))
              .plus(new Mask(reply.mask(), reply.rho()));
      return Schnorr.verifyAll(List.of(reply.slot().claim(manifest, job.name(), authority)))[0]
          && commitment(whole.values(), whole.blinding()).equals(Point.decode(reply.commitment()));
    } catch (IllegalArgumentException spoiled) {
      return false;
    }
  }

  private Point commitment(List<Scalar> mask, Scalar blinding) {
    return StagedBatch.of(List.of(mask))
        .combine(
            (values, sums) ->
                manifest
                    .parameters()
                    .shape(job.member())
                    .generators()
                    .com(sums.get(), values, blinding),
            (_, points) -> points.getFirst())
        .values()
        .getFirst();
  }
}
