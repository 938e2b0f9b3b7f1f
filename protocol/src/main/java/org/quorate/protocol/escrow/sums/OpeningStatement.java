package org.quorate.protocol.escrow.sums;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.quorate.base.ByteWriter;
import org.quorate.group.Entropy;
import org.quorate.group.FixedBase;
import org.quorate.group.MultiScalar;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.group.Sums;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Hashes;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.encoding.Sizes;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.masking.Mask;

/**
 * What an opening claims of one part, and the proof of it. The groups are mixed into one with
 * factors that follow from every opened point, so that nothing can move between them.
 */
final class OpeningStatement {
  /** Who opens which part of which log. */
  record Heading(int authority, long closeSize, byte[] closeRoot, int part) {}

  private final Manifest manifest;
  private final int authority;
  private final int lanes;
  private final byte[] ctx;
  private final List<Scalar> phi;

  /** Mix(SumC_j). */
  private final Point commitment;

  /** Mix(SumEph_jl), for each of the election's lanes. */
  private final List<Point> eph;

  /** Mix(Post_jl - Open_jl), likewise. */
  private final List<Point> removed;

  /** {@code open} has one point for each lane of each group. */
  OpeningStatement(Manifest manifest, Heading heading, List<GroupSums> groups, List<Point> open) {
    this.manifest = manifest;
    authority = heading.authority;
    lanes = manifest.parameters().lanes();
    ctx = context(manifest, heading, groups, open);
    phi = groups.size() == 1 ? List.of(Scalar.ONE) : Hashes.expand(ctx, groups.size());

    MultiScalar commitments = new MultiScalar();
    List<MultiScalar> ephs = Stream.generate(MultiScalar::new).limit(lanes).toList();
    List<MultiScalar> differences = Stream.generate(MultiScalar::new).limit(lanes).toList();
    int cell = 0;
    for (int g = 0; g < groups.size(); g++) {
      GroupSums group = groups.get(g);
      commitments.add(phi.get(g), group.commitment());
      for (int l = 0; l < group.lanes().size(); l++) {
        int lane = group.lanes().get(l).number();
        ephs.get(lane).add(phi.get(g), group.eph().get(l));
        differences.get(lane).add(phi.get(g), group.post().get(l).subtract(open.get(cell++)));
      }
    }
    commitment = commitments.evaluate();
    eph = ephs.stream().map(MultiScalar::evaluate).toList();
    removed = differences.stream().map(MultiScalar::evaluate).toList();
  }

  /** phi. */
  List<Scalar> factors() {
    return phi;
  }

  /** {@code masks} has each group's SumM and SumR, over all the election's lanes. */
  EscrowOpening.Responses prove(AuthoritySecrets secrets, List<Mask> masks) {
    ByteWriter input = Label.OPENING_NONCE.begin().raw(secrets.seed()).raw(ctx);
    List<Scalar> nonces =
        Hashes.expand(Hashes.hash(input.raw(Entropy.bytes(Sizes.HASH))), lanes + 2);
    Mask km = new Mask(nonces.subList(0, lanes), nonces.get(lanes));
    Scalar kx = nonces.get(lanes + 1);
    Scalar eo = challenge(km, kx, Scalar.ZERO);
    Mask zm = km.plus(mix(masks).times(eo));
    Scalar zx = eo.multiplyAdd(secrets.escrow(manifest.definitionHash(), authority), kx);
    return new EscrowOpening.Responses(eo, zm.values(), zm.blinding(), zx);
  }

  boolean isProvenBy(EscrowOpening.Responses proof) {
    return proof.zm().size() == lanes
        && challenge(new Mask(proof.zm(), proof.zr()), proof.zx(), proof.eo()).equals(proof.eo());
  }

  /**
   * Hashes the proof's first move. The prover gets it from its nonces and an {@code eo} of zero,
   * and a verifier from the responses.
   */
  private Scalar challenge(Mask mask, Scalar key, Scalar eo) {
    Scalar minus = eo.negate();
    Sums sums = new Sums();
    manifest.generators().com(sums.next(), mask.values(), mask.blinding()).add(minus, commitment);
    sums.next().add(key, FixedBase.BASE).add(minus, manifest.escrowKey(authority));
    for (int l = 0; l < lanes; l++) {
      sums.next()
          .add(mask.values().get(l), FixedBase.BASE)
          .add(key, eph.get(l))
          .add(minus, removed.get(l));
    }
    ByteWriter input = Label.OPENING_PROOF.begin().raw(ctx);
    return Hashes.scalar(Points.write(input, List.of(sums.evaluateAndEncode())));
  }

  private Mask mix(List<Mask> masks) {
    Mask mixed = Mask.zero(lanes);
    for (int g = 0; g < masks.size(); g++) {
      mixed = mixed.plus(masks.get(g).times(phi.get(g)));
    }
    return mixed;
  }

  private static byte[] context(
      Manifest manifest, Heading heading, List<GroupSums> groups, List<Point> open) {
    List<Point> points = new ArrayList<>();
    int cell = 0;
    for (GroupSums group : groups) {
      points.add(group.commitment());
      points.addAll(group.eph());
      points.addAll(group.post());
      points.addAll(open.subList(cell, cell + group.lanes().size()));
      cell += group.lanes().size();
    }
    ByteWriter input = Label.OPENING_STATEMENT.begin().raw(manifest.id()).u8(heading.authority);
    input.u64(heading.closeSize).raw(heading.closeRoot).u16(heading.part);
    return Hashes.hash(Points.write(input, points));
  }
}
