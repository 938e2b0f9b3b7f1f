package org.quorate.protocol.escrow;

import java.util.Arrays;
import org.quorate.base.ByteWriter;
import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Hashes;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.encoding.Sizes;
import org.quorate.protocol.masking.Mask;

/**
 * The seed of an offset that she adds to her answers. Only the finished ballot shows it, so nobody
 * can read answers that she does not post.
 */
public record Veil(byte[] seed) {
  /** hv, which fixes the veil before any challenge. */
  public byte[] hash(Manifest manifest, SessionName name) {
    return Arrays.copyOf(Hashes.hash(input(Label.VEIL_HASH, manifest, name)), Sizes.HASH);
  }

  /** The offset, with tau as its blinding. */
  public Mask offset(Manifest manifest, SessionName name) {
    int lanes = manifest.parameters().shape(name.member()).lanes();
    return Mask.expand(input(Label.VEIL, manifest, name), lanes, 1).getFirst();
  }

  private ByteWriter input(Label label, Manifest manifest, SessionName name) {
    return name.write(label.begin().raw(manifest.id())).raw(seed);
  }
}
