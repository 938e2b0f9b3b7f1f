package org.quorate.protocol.standby;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.Format;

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
          List<Slot> slots = StandbySlot.readAll(parameters, in, false);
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
    return Slot.authorities(slots, Slot.Kind.CLEAR);
  }

  byte[] encode() {
    ByteWriter out = Slot.writeAll(new ByteWriter(Format.REQUEST.typicalBytes()), slots, false);
    out.raw(residues).raw(first.points()).raw(challengeHash);
    wrongTables.forEach(proof -> proof.write(out));
    return out.bytes();
  }
}
