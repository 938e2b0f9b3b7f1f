package org.quorate.protocol.masking;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.group.Scalar;
import org.quorate.protocol.ballot.FirstMove;
import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.encoding.Hashes;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.encoding.Sizes;

/**
 * The body of step 3. It has no room for the masked shares, which no sealer may see.
 *
 * @param residues R_j for each fresh slot, in order
 * @param first T~, X~, Y~ and Z~
 * @param challengeHash the salted hash of her own challenge c
 * @param wrongTables one for each clear slot, in order
 */
record CommitRequest(
    List<Slot> slots,
    List<byte[]> residues,
    FirstMove first,
    byte[] challengeHash,
    List<TableProof> wrongTables) {

  static CommitRequest decode(Parameters parameters, byte[] body) {
    return ByteReader.whole(
        "commit",
        body,
        in -> {
          List<Slot> slots = Slot.readAll(parameters, in, false);
          return new CommitRequest(
              slots,
              in.list(Slot.countFresh(slots), ByteReader::bytes32),
              FirstMove.read(in),
              in.bytes32(),
              in.list(clear(slots).size(), TableProof::read));
        });
  }

  /** The authorities whose slots are clear. */
  static List<Integer> clear(List<Slot> slots) {
    return IntStream.rangeClosed(1, slots.size())
        .filter(j -> slots.get(j - 1).kind() == Slot.Kind.CLEAR)
        .boxed()
        .toList();
  }

  static int maxBytes(Parameters parameters) {
    int slotAndResidue =
        1
            + Math.max(
                Math.max(Sizes.SERIAL + 2 * Sizes.POINT, TableProof.BYTES),
                parameters.pads() * Sizes.POINT);
    return parameters.authorities() * slotAndResidue + FirstMove.POINTS * Sizes.POINT + Sizes.HASH;
  }

  static byte[] hashChallenge(Manifest manifest, SessionName name, Scalar c, byte[] salt) {
    ByteWriter input = name.write(Label.VOTER_CHALLENGE.begin().raw(manifest.id()));
    return Arrays.copyOf(Hashes.hash(input.raw(c.encode()).raw(salt)), Sizes.HASH);
  }

  byte[] encode() {
    ByteWriter out = Slot.writeAll(new ByteWriter(Format.REQUEST.typicalBytes()), slots, false);
    out.raw(residues).raw(first.points()).raw(challengeHash);
    wrongTables.forEach(proof -> proof.write(out));
    return out.bytes();
  }
}
