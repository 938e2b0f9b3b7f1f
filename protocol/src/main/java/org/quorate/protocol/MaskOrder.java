package org.quorate.protocol;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;

/**
 * Whose masks a voter wants from one request.
 *
 * @param key to which they are wrapped; null for the recipient's own mask on a pinned connection
 */
public record MaskOrder(List<Integer> wanted, @Nullable WrapKey key) {
  /** The recipient's own mask, unwrapped. */
  public static MaskOrder plain(int recipient) {
    return new MaskOrder(List.of(recipient), null);
  }

  /** The same for each of several recipients. */
  public static Map<Integer, MaskOrder> plain(Collection<Integer> recipients) {
    return recipients.stream().collect(Collectors.toMap(j -> j, j -> plain(j)));
  }

  static int maxBytes(Parameters parameters) {
    return 2 + parameters.authorities() + WrapKey.BYTES;
  }

  static MaskOrder read(Parameters parameters, ByteReader in, int recipient) {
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

  ByteWriter write(ByteWriter out) {
    AuthoritySet.write(out, wanted);
    return key == null ? out.u8(0) : key.write(out.u8(1));
  }
}
