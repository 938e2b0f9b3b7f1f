package org.quorate.protocol.encoding;

import java.util.List;
import java.util.Map;
import org.quorate.base.ByteReader;
import org.quorate.base.Malformed;

/** What can be read from a log entry without knowing the election or doing curve arithmetic. */
public final class Entry {
  /** A tile of entries prefixes each with a two-byte length. */
  public static final int MAX_BYTES = 65_535;

  /** The kinds of log entry. */
  public enum Kind {
    MANIFEST,
    BALLOT,
    AMENDMENT,
    EXTENSION,
    CLOSE,
    OPENING
  }

  private static final List<Map.Entry<Format, Kind>> KINDS =
      List.of(
          Map.entry(Format.ESCROW_BALLOT, Kind.BALLOT),
          Map.entry(Format.BALLOT, Kind.BALLOT),
          Map.entry(Format.MANIFEST, Kind.MANIFEST),
          Map.entry(Format.AMENDMENT, Kind.AMENDMENT),
          Map.entry(Format.EXTENSION, Kind.EXTENSION),
          Map.entry(Format.CLOSE, Kind.CLOSE),
          Map.entry(Format.SIGNED_CLOSE, Kind.CLOSE),
          Map.entry(Format.OPENING, Kind.OPENING),
          Map.entry(Format.ESCROW_OPENING, Kind.OPENING));

  private Entry() {}

  /**
   * Returns the kind that an entry claims to be.
   *
   * @throws IllegalArgumentException if its version or kind is unknown
   */
  public static Kind kind(byte[] entry) {
    for (Map.Entry<Format, Kind> kind : KINDS) {
      if (kind.getKey().begins(entry)) {
        return kind.getValue();
      }
    }
    throw new Malformed("malformed log entry: unknown version or kind");
  }

  /**
   * Returns the member that a ballot claims to be from: not negative, but possibly past the roll.
   *
   * @throws IllegalArgumentException if the entry does not begin as a ballot
   */
  public static int member(byte[] ballotEntry) {
    Format format = Format.BALLOT.begins(ballotEntry) ? Format.BALLOT : Format.ESCROW_BALLOT;
    return format.reader(ballotEntry).u32();
  }

  /**
   * Returns the authority that an opening claims to be from, which is neither checked nor bounded.
   *
   * @throws IllegalArgumentException if the entry does not begin as an opening
   */
  public static int authority(byte[] openingEntry) {
    return opening(openingEntry).u8();
  }

  /** The same for the part that it claims to open. */
  public static int part(byte[] openingEntry) {
    if (Format.OPENING.begins(openingEntry)) {
      return 0;
    }
    ByteReader in = opening(openingEntry);
    var _ = in.raw(1 + Long.BYTES + Sizes.HASH);
    return in.u16();
  }

  private static ByteReader opening(byte[] entry) {
    return (Format.OPENING.begins(entry) ? Format.OPENING : Format.ESCROW_OPENING).reader(entry);
  }
}
