package org.quorate.boardclient.reading;

import java.util.SortedMap;
import java.util.TreeMap;
import org.quorate.base.ByteWriter;
import org.quorate.protocol.encoding.Format;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.Policy;

/**
 * Proof that the board closed with no ballot of one member: the close entry, and f + 1 replicas'
 * signed word. A sealer can pass it on, so she need not ask each replica herself.
 *
 * @param signatures by replica
 */
public record NotCast(SortedMap<Integer, byte[]> signatures, Proven close) {
  /** A worker gives its signature at this path, followed by the member. */
  public static final String PATH = "/not-cast/";

  /** The status of an answer whose body is one of these. */
  public static final int STATUS = 412;

  private static final int SIGNATURE_BYTES = 64;

  /** What a replica signs. {@code close} is the leaf hash of the close entry. */
  public static String statement(Hash close, int member) {
    return "not cast\n" + close.hex() + "\n" + member + "\n";
  }

  public byte[] encode() {
    ByteWriter out = Format.NOT_CAST.writer().u8(signatures.size());
    signatures.forEach((replica, signature) -> out.u8(replica).raw(signature));
    return out.raw(close.encode()).bytes();
  }

  /** Decodes untrusted bytes, or throws {@link IllegalArgumentException}. */
  public static NotCast decode(byte[] bytes) {
    return Format.NOT_CAST.read(
        bytes,
        in -> {
          SortedMap<Integer, byte[]> signatures = new TreeMap<>();
          for (int left = in.u8(); left > 0; left--) {
            int replica = in.u8();
            if (!signatures.isEmpty() && replica <= signatures.lastKey()) {
              throw in.malformed("its replicas are not in order");
            }
            signatures.put(replica, in.raw(SIGNATURE_BYTES));
          }
          return new NotCast(signatures, Proven.decode(in.raw(in.remaining())));
        });
  }

  /** Gives the close, which is still to be verified, if enough have signed for this member. */
  public Proven closedWithout(int member, Policy policy) {
    String statement = statement(Merkle.leaf(close.entry()), member);
    if (signatures.size() <= policy.faults()
        || !signatures.entrySet().stream()
            .allMatch(one -> policy.isStated(one.getKey(), statement, one.getValue()))) {
      throw new IllegalArgumentException("too few replicas say that she has no ballot");
    }
    return close;
  }
}
