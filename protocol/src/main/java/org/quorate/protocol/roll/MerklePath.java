package org.quorate.protocol.roll;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.protocol.definition.Manifest;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.TreeHead;

/**
 * An RFC 6962 path in the roll or a table. The manifest's root fixes which file it is in, and the
 * leaf's index fixes whose entry it is; the verifier supplies both.
 */
final class MerklePath {
  private MerklePath() {}

  static List<byte[]> read(ByteReader in) {
    return in.list(in.u8(), ByteReader::bytes32);
  }

  static ByteWriter write(ByteWriter out, List<byte[]> path) {
    return out.u8(path.size()).raw(path);
  }

  static void verify(Manifest manifest, byte[] root, int member, byte[] entry, List<byte[]> path) {
    Merkle.checkInclusion(
        new TreeHead(manifest.parameters().members(), Hash.of(root)),
        member,
        Merkle.leaf(entry),
        path.stream().map(Hash::of).toList());
  }
}
