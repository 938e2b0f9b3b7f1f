package org.quorate.replica.sequencer;

import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Require;
import org.quorate.boardclient.closing.ClosingOrder;
import org.quorate.consensus.Digest;
import org.quorate.consensus.Membership;

/**
 * A batch header with acks. If {@link Committee#verifies} it, the entries are valid and more than f
 * honest replicas have stored them.
 *
 * @param order the officer's order if the batch holds one, or no bytes. Acks never lapse, and an
 *     order does, so sequencers must see its time
 */
public record Certificate(BatchHeader header, List<Ack> acks, byte[] order) {
  /** Added to the count of acks if an order follows them. */
  private static final int HAS_ORDER = 0x100;

  private static final int MAX_ORDER_BYTES = 256;
  private static final byte[] NO_ORDER = new byte[0];

  public Certificate(BatchHeader header, List<Ack> acks) {
    this(header, acks, NO_ORDER);
  }

  public Certificate {
    Require.that(acks.size() <= Membership.MAX_SIZE, "there are more acks than replicas");
    Require.that(
        order.length == 0 || header.items().getFirst().isOrder(), "its batch holds no order");
    acks = List.copyOf(acks);
  }

  public Digest digest() {
    return header.digest();
  }

  public List<Integer> signers() {
    return acks.stream().map(Ack::replica).toList();
  }

  /** Whether a quorum has acked, and more than f have verified: so an honest replica has. */
  public boolean hasEnoughAcks(Membership members) {
    return members.isQuorum(signers())
        && acks.stream().filter(Ack::verified).count() > members.faults();
  }

  /** Whether it shows the order that its batch holds, if any, and that has not lapsed. */
  boolean isLive(InstantSource clock) {
    for (Item item : header.items()) {
      if (item.isOrder() && !showsLive(item, clock)) {
        return false;
      }
    }
    return true;
  }

  private boolean showsLive(Item item, InstantSource clock) {
    try {
      return item.equals(Item.of(order)) && !ClosingOrder.hasLapsed(order, clock.instant());
    } catch (IllegalArgumentException malformed) {
      return false;
    }
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter();
    write(out);
    return out.bytes();
  }

  /** Decodes untrusted bytes, or throws {@link IllegalArgumentException}. Checks no signature. */
  public static Certificate decode(byte[] bytes) {
    return ByteReader.whole(bytes, Certificate::read);
  }

  int encodedBytes() {
    return header.encodedBytes()
        + 4
        + acks.size() * Ack.BYTES
        + (order.length == 0 ? 0 : 4 + order.length);
  }

  void write(ByteWriter out) {
    header.write(out);
    out.u32(acks.size() + (order.length == 0 ? 0 : HAS_ORDER));
    acks.forEach(ack -> ack.write(out));
    if (order.length > 0) {
      out.countedBytes(order);
    }
  }

  static Certificate read(ByteReader in) {
    BatchHeader header = BatchHeader.read(in);
    int count = in.u32();
    boolean hasOrder = count >= HAS_ORDER;
    int acks = hasOrder ? count - HAS_ORDER : count;
    Require.that(acks <= Membership.MAX_SIZE, "there are more acks than replicas");
    Certificate read =
        new Certificate(
            header,
            in.list(acks, Ack::read),
            hasOrder ? in.countedBytes(MAX_ORDER_BYTES) : NO_ORDER);
    Require.that(hasOrder == read.order.length > 0, "a certificate spells out an empty order");
    return read;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Certificate that
        && header.equals(that.header)
        && acks.equals(that.acks)
        && Arrays.equals(order, that.order);
  }

  @Override
  public int hashCode() {
    return Objects.hash(header, acks);
  }
}
