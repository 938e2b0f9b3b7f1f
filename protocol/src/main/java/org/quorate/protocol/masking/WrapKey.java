package org.quorate.protocol.masking;

import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.group.MlKem;
import org.quorate.protocol.encoding.Sizes;

/**
 * The public keys to which authorities wrap one voter's masks.
 *
 * @param group F
 * @param kem her ML-KEM encapsulation key
 */
public record WrapKey(byte[] group, byte[] kem) {
  static final int BYTES = Sizes.POINT + MlKem.KEY_BYTES;

  static WrapKey read(ByteReader in) {
    return new WrapKey(in.bytes32(), in.raw(MlKem.KEY_BYTES));
  }

  ByteWriter write(ByteWriter out) {
    return out.raw(group).raw(kem);
  }
}
