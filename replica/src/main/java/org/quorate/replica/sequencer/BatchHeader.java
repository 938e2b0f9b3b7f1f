package org.quorate.replica.sequencer;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Require;
import org.quorate.consensus.Digest;
import org.quorate.consensus.Membership;

/** Names the entries of one worker's batch. Immutable; equal headers have equal digests. */
public final class BatchHeader {
  /** The most items in a batch: about a megabyte of ballots. */
  public static final int MAX_ITEMS = 512;

  private static final int VERSION = 1;
  private static final int MAX_LANE = 0xffff;

  private final int origin;
  private final int lane;
  private final List<Item> items;
  private @Nullable Digest digest;

  /** It is hashed, and sent to every peer. */
  private volatile byte @Nullable [] encoded;

  /** Describes a batch made by worker {@code lane} of replica {@code origin}. */
  public BatchHeader(int origin, int lane, List<Item> items) {
    Require.that(origin >= 1 && origin <= Membership.MAX_SIZE, "the origin is not a replica");
    Require.that(lane >= 0 && lane <= MAX_LANE, "the lane is out of range");
    Require.that(!items.isEmpty() && items.size() <= MAX_ITEMS, "a batch has 1 to 512 items");
    this.origin = origin;
    this.lane = lane;
    this.items = List.copyOf(items);
  }

  public int origin() {
    return origin;
  }

  public int lane() {
    return lane;
  }

  public List<Item> items() {
    return items;
  }

  public Digest digest() {
    Digest known = digest;
    if (known == null) {
      known = Digest.hash("quorate/batch/1", encoded());
      digest = known;
    }
    return known;
  }

  public byte[] encode() {
    return encoded().clone();
  }

  private byte[] encoded() {
    byte[] known = encoded;
    if (known == null) {
      ByteWriter out = new ByteWriter(encodedBytes()).u8(VERSION).u8(origin).u16(lane);
      known = out.countedList(items, Item::write).bytes();
      encoded = known;
    }
    return known;
  }

  /** Decodes untrusted bytes, or throws {@link IllegalArgumentException}. */
  public static BatchHeader decode(byte[] bytes) {
    return ByteReader.whole(bytes, BatchHeader::read);
  }

  int encodedBytes() {
    int bytes = 8;
    for (Item item : items) {
      bytes += item.encodedBytes();
    }
    return bytes;
  }

  void write(ByteWriter out) {
    out.raw(encoded());
  }

  static BatchHeader read(ByteReader in) {
    in.version(VERSION);
    return new BatchHeader(in.u8(), in.u16(), in.countedList(MAX_ITEMS, Item::read));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof BatchHeader that && digest().equals(that.digest());
  }

  @Override
  public int hashCode() {
    return digest().hashCode();
  }

  @Override
  public String toString() {
    return "BatchHeader[origin=" + origin + ", lane=" + lane + ", items=" + items.size() + "]";
  }
}
