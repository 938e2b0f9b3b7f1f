package org.quorate.audit;

import static org.quorate.audit.TestElection.flipped;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.lab.fixture.memory.Altered;
import org.quorate.protocol.ballot.Ballot;
import org.quorate.protocol.ballot.FreshSlot;
import org.quorate.protocol.ballot.Responses;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.escrow.EscrowBallot;
import org.quorate.protocol.escrow.EscrowProof;
import org.quorate.protocol.escrow.LinkScalars;
import org.quorate.protocol.escrow.Shares;
import org.quorate.protocol.escrow.Veil;
import org.quorate.protocol.escrow.Weights;
import org.quorate.protocol.scheme.BallotScheme;
import org.quorate.protocol.standby.StandbyBallot;

/** Copies of a valid ballot with one thing changed, by name. */
final class SpoiledBallots {
  private final TestElection test;
  private final Map<String, Ballot> spoiled = new LinkedHashMap<>();

  private SpoiledBallots(TestElection test) {
    this.test = test;
  }

  /** The first entry has no absent authority, and the second is the same member's with some. */
  static Map<String, Ballot> of(TestElection test, byte[] entry, byte[] inOutage) {
    SpoiledBallots all = new SpoiledBallots(test);
    BallotScheme scheme = BallotScheme.of(test.manifest);
    Ballot ballot = scheme.decode(entry);
    FreshSlot slot = FreshSlot.of(ballot.slots(), 5);
    all.spoiled.put("seal", scheme.decode(flippedIn(entry, ballot.seal(), 32)));
    all.spoiled.put("slot-signature", scheme.decode(flippedIn(entry, slot.signature(), 32)));
    all.spoiled.put("slot-serial", scheme.decode(flippedIn(entry, slot.serial(), 0)));
    if (ballot instanceof EscrowBallot escrow) {
      all.ofVersion3(escrow);
      all.withEscrowSlots((EscrowBallot) scheme.decode(inOutage));
    } else {
      all.ofVersion2((StandbyBallot) ballot);
    }
    return all.spoiled;
  }

  private void ofVersion2(StandbyBallot ballot) {
    List<Scalar> shares = ballot.shares();
    spoiled.put("first-share", Altered.shares(ballot, bumped(shares, 0)));
    spoiled.put("last-share", Altered.shares(ballot, bumped(shares, shares.size() - 1)));
    spoiled.put("tau", Altered.tau(ballot, bumped(ballot.tau())));
    responses(ballot.responses())
        .forEach((name, changed) -> spoiled.put(name, Altered.responses(ballot, changed)));
  }

  private void ofVersion3(EscrowBallot b) {
    List<Scalar> written = b.shares().written();
    reseal("first-share", b, b.veil(), new Shares(bumped(written, 0), List.of()), b.proof());
    Shares last = new Shares(bumped(written, written.size() - 1), List.of());
    reseal("last-share", b, b.veil(), last, b.proof());
    reseal("veil", b, new Veil(flipped(b.veil().seed(), 0)), b.shares(), b.proof());
    responses(b.proof().responses())
        .forEach((name, r) -> reseal(name, b, new EscrowProof(List.of(), r, LinkScalars.NONE)));
  }

  private void withEscrowSlots(EscrowBallot b) {
    List<Scalar> written = b.shares().written();
    List<byte[]> points = b.shares().ciphertexts();
    reseal("eph", b, b.veil(), new Shares(written, moved(points, 0)), b.proof());
    reseal("enc", b, b.veil(), new Shares(written, moved(points, points.size() - 1)), b.proof());
    EscrowProof p = b.proof();
    LinkScalars link = p.link();
    reseal("o", b, new EscrowProof(moved(p.o(), 1), p.responses(), link));
    LinkScalars z3 = new LinkScalars(link.list(), bumped(link.single()));
    reseal("z3", b, new EscrowProof(p.o(), p.responses(), z3));
    LinkScalars z4 = new LinkScalars(bumped(link.list(), 0), link.single());
    reseal("z4", b, new EscrowProof(p.o(), p.responses(), z4));
  }

  private static Map<String, Responses> responses(Responses r) {
    Map<String, Responses> changed = new LinkedHashMap<>();
    changed.put("f", new Responses(bumped(r.f(), 17), r.z1(), r.z2()));
    changed.put("z1", new Responses(r.f(), bumped(r.z1()), r.z2()));
    changed.put("z2", new Responses(r.f(), r.z1(), bumped(r.z2())));
    return changed;
  }

  private void reseal(String name, EscrowBallot b, EscrowProof proof) {
    reseal(name, b, b.veil(), b.shares(), proof);
  }

  /** The sealer is in league with her, so only an equation gives the change away. */
  private void reseal(String name, EscrowBallot b, Veil veil, Shares shares, EscrowProof proof) {
    byte[] veilHash = veil.hash(test.manifest, b.name());
    byte[] digest =
        Weights.of(test.manifest, b.name(), b.slots(), veilHash, shares, b.first()).digest();
    byte[] seal =
        test.secrets(b.sealer()).sign(Label.SEAL, proof.sealStatement(test.manifest, digest));
    spoiled.put(name, new EscrowBallot(b.name(), b.slots(), veil, shares, b.first(), proof, seal));
  }

  /** The entry with one bit changed, {@code offset} bytes into the place that holds the field. */
  private static byte[] flippedIn(byte[] entry, byte[] field, int offset) {
    int at =
        IntStream.rangeClosed(0, entry.length - field.length)
            .filter(i -> Arrays.equals(entry, i, i + field.length, field, 0, field.length))
            .findFirst()
            .orElseThrow();
    return flipped(entry, at + offset);
  }

  private static List<byte[]> moved(List<byte[]> points, int index) {
    List<byte[]> changed = new ArrayList<>(points);
    changed.set(index, Point.decode(points.get(index)).add(Point.BASE).encode());
    return changed;
  }

  private static Scalar bumped(Scalar value) {
    return value.add(Scalar.ONE);
  }

  private static List<Scalar> bumped(List<Scalar> values, int index) {
    List<Scalar> changed = new ArrayList<>(values);
    changed.set(index, bumped(values.get(index)));
    return changed;
  }
}
