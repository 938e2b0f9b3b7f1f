package org.quorate.protocol;

import java.util.Arrays;
import java.util.List;
import org.quorate.group.Scalar;

/**
 * The body of step 3. It has no room for the masked shares, which no sealer may see.
 *
 * @param residues R_j for each fresh slot, in order
 * @param first T~, X~, Y~ and Z~
 * @param challengeHash the salted hash of her own challenge c
 */
record CommitRequest(
    List<Slot> slots, List<byte[]> residues, FirstMove first, byte[] challengeHash) {

  static CommitRequest decode(Parameters parameters, byte[] body) {
    return Reader.field(
        "commit",
        body,
        in -> {
          List<Slot> slots = Slot.readAll(parameters, in, false);
          return new CommitRequest(
              slots,
              in.list(Slot.countFresh(slots), Reader::bytes32),
              FirstMove.read(in),
              in.bytes32());
        });
  }

  static int maxBytes(Parameters parameters) {
    int slotAndResidue =
        1 + Math.max(Sizes.SERIAL + 2 * Sizes.POINT, parameters.pads() * Sizes.POINT);
    return parameters.authorities() * slotAndResidue + FirstMove.POINTS * Sizes.POINT + Sizes.HASH;
  }

  static byte[] hashChallenge(Manifest manifest, SessionName name, Scalar c, byte[] salt) {
    Writer input = name.write(Label.VOTER_CHALLENGE.begin().raw(manifest.idBytes()));
    return Arrays.copyOf(Hashes.hash(input.scalar(c).raw(salt)), Sizes.HASH);
  }

  byte[] encode() {
    Writer out = Slot.writeAll(new Writer(Format.REQUEST.typicalBytes()), slots, false);
    return out.raw(residues).raw(first.points()).raw(challengeHash).bytes();
  }
}
