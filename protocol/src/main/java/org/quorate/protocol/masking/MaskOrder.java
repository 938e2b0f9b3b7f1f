package org.quorate.protocol.masking;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.protocol.definition.AuthoritySet;
import org.quorate.protocol.definition.Parameters;

/**
 * Whose masks a voter wants from one request.
 *
 * @param key to which they are wrapped; null asks for the recipient's own mask unwrapped, which no
 *     server gives
 */
public record MaskOrder(List<Integer> wanted, @Nullable WrapKey key) {

  static int maxBytes(Parameters parameters) {
    return 2 + parameters.authorities() + WrapKey.BYTES;
  }

  public static MaskOrder read(Parameters parameters, ByteReader in, int recipient) {
    MaskOrder order =
        new MaskOrder(AuthoritySet.read(parameters, in), in.flag() ? WrapKey.read(in) : null);
    if (order.wanted.isEmpty()) {
      throw in.malformed("it wants no mask");
    }
    if (order.key == null && !order.wanted.equals(List.of(recipient))) {
      throw in.malformed("only wrapped masks are relayed");
    }
    return order;
  }

  public ByteWriter write(ByteWriter out) {
    AuthoritySet.write(out, wanted);
    return key == null ? out.u8(0) : key.write(out.u8(1));
  }
}
