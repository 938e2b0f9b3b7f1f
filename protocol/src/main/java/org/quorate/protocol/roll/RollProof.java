package org.quorate.protocol.roll;

import java.util.List;
import org.quorate.base.Malformed;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Format;

/** A member's key in the roll, with its path to the manifest. */
public record RollProof(int member, byte[] key, List<byte[]> path) {
  public static RollProof decode(byte[] bytes) {
    return Format.ROLL_PROOF.read(
        bytes, in -> new RollProof(in.u32(), in.bytes32(), MerklePath.read(in)));
  }

  public byte[] encode() {
    return MerklePath.write(Format.ROLL_PROOF.writer().u32(member).raw(key), path).bytes();
  }

  /**
   * Checks that the key is the roll's entry for exactly the member asked about.
   *
   * @throws IllegalArgumentException if it is not
   */
  public void verify(Manifest manifest, int expectedMember) {
    if (member != expectedMember) {
      throw new Malformed("the roll proof is for another member");
    }
    MerklePath.verify(manifest, manifest.rollRoot(), expectedMember, key, path);
  }
}
