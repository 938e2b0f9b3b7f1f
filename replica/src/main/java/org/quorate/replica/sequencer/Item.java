package org.quorate.replica.sequencer;

import java.util.Arrays;
import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Require;
import org.quorate.consensus.Digest;
import org.quorate.protocol.entries.LogEvent;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Merkle;

/** What the sequencer knows of one log entry: its {@link LogEvent} as two numbers, and its hash. */
public record Item(Kind kind, int key, long value, byte[] leafHash) {
  /** Added to the kind's code if a value follows. So a ballot's item has no bytes for one. */
  private static final int HAS_VALUE = 0x80;

  // The keys of a close.
  private static final int VERSION_1 = 0;
  private static final int AT_DEADLINE = 1;
  private static final int BY_ORDER = 2;

  /** The kinds of entry after the manifest. */
  public enum Kind {
    BALLOT(0),
    CLOSE(1),
    OPENING(2),
    EXTENSION(3),
    AMENDMENT(4);

    private static final List<Kind> BY_CODE = List.of(values());

    private final int code;

    Kind(int code) {
      this.code = code;
    }
  }

  public Item {
    Require.that(key >= 0 && value >= 0, "an item's key or value is negative");
    Require.that(leafHash.length == Digest.BYTES, "a leaf hash has 32 bytes");
  }

  /** An item with no value: a ballot, an opening of part 0 or a version 1 close. */
  public Item(Kind kind, int key, byte[] leafHash) {
    this(kind, key, 0, leafHash);
  }

  /** Reads an entry without verifying it. Throws IllegalArgumentException if it is malformed. */
  public static Item of(byte[] entry) {
    byte[] leaf = Merkle.leaf(entry).bytes();
    return switch (LogEvent.of(entry)) {
      case LogEvent.Cast(int member) -> new Item(Kind.BALLOT, member, leaf);
      case LogEvent.Amended(int revoke, int activate) ->
          new Item(Kind.AMENDMENT, revoke + 1, activate + 1L, leaf);
      case LogEvent.Extended(long deadline) -> new Item(Kind.EXTENSION, 0, deadline, leaf);
      case LogEvent.Closed() -> new Item(Kind.CLOSE, VERSION_1, leaf);
      case LogEvent.ClosedAtDeadline(long at) -> new Item(Kind.CLOSE, AT_DEADLINE, at, leaf);
      case LogEvent.ClosedByOrder(long size) -> new Item(Kind.CLOSE, BY_ORDER, size, leaf);
      case LogEvent.Opened opened ->
          new Item(Kind.OPENING, opened.authority(), opened.part(), leaf);
    };
  }

  public LogEvent event() {
    return switch (kind) {
      case BALLOT -> new LogEvent.Cast(key);
      case AMENDMENT -> new LogEvent.Amended(key - 1, (int) (value - 1));
      case EXTENSION -> new LogEvent.Extended(value);
      case CLOSE ->
          switch (key) {
            case AT_DEADLINE -> new LogEvent.ClosedAtDeadline(value);
            case BY_ORDER -> new LogEvent.ClosedByOrder(value);
            default -> new LogEvent.Closed();
          };
      case OPENING -> new LogEvent.Opened(key, (int) value, Hash.of(leafHash));
    };
  }

  /** Whether it is an officer's order that states its time. */
  public boolean isOrder() {
    return kind == Kind.CLOSE && key == BY_ORDER;
  }

  int encodedBytes() {
    return 5 + Digest.BYTES + (value == 0 ? 0 : Long.BYTES);
  }

  void write(ByteWriter out) {
    out.u8(kind.code + (value == 0 ? 0 : HAS_VALUE)).u32(key);
    (value == 0 ? out : out.u64(value)).raw(leafHash);
  }

  static Item read(ByteReader in) {
    int code = in.u8();
    Require.that(code % HAS_VALUE < Kind.BY_CODE.size(), "an item is of an unknown kind");
    Kind kind = Kind.BY_CODE.get(code % HAS_VALUE);
    int key = in.u32();
    long value = code < HAS_VALUE ? 0 : in.u64();
    Require.that(code < HAS_VALUE || value > 0, "an item spells out a value of 0");
    Require.that(kind != Kind.AMENDMENT || value <= Integer.MAX_VALUE, "no such credential");
    Require.that(kind != Kind.OPENING || value <= Character.MAX_VALUE, "no such part");
    return new Item(kind, key, value, in.raw(Digest.BYTES));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Item that
        && kind == that.kind
        && key == that.key
        && value == that.value
        && Arrays.equals(leafHash, that.leafHash);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(leafHash);
  }
}
