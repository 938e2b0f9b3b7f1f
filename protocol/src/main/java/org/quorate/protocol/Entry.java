package org.quorate.protocol;

/** What can be read from a log entry without knowing the election or doing curve arithmetic. */
public final class Entry {
  /** A tile of entries prefixes each with a two-byte length. */
  public static final int MAX_BYTES = 65_535;

  /** The kinds of log entry. */
  public enum Kind {
    MANIFEST(Format.MANIFEST),
    BALLOT(Format.BALLOT),
    CLOSE(Format.CLOSE),
    OPENING(Format.OPENING);

    private final Format format;

    Kind(Format format) {
      this.format = format;
    }
  }

  private Entry() {}

  /**
   * Returns the kind that an entry claims to be.
   *
   * @throws IllegalArgumentException if its version or kind is unknown
   */
  public static Kind kind(byte[] entry) {
    if (entry.length >= Sizes.HEADER && entry[0] == Format.VERSION) {
      for (Kind kind : Kind.values()) {
        if (entry[1] == kind.format.tag()) {
          return kind;
        }
      }
    }
    throw new IllegalArgumentException("malformed log entry: unknown version or kind");
  }

  /**
   * Returns the member that a ballot claims to be from: not negative, but possibly past the roll.
   *
   * @throws IllegalArgumentException if the entry does not begin as a ballot
   */
  public static int member(byte[] ballotEntry) {
    return Reader.of(Format.BALLOT, ballotEntry).u32();
  }

  /**
   * Returns the authority that an opening claims to be from, which is neither checked nor bounded.
   *
   * @throws IllegalArgumentException if the entry does not begin as an opening
   */
  public static int authority(byte[] openingEntry) {
    return Reader.of(Format.OPENING, openingEntry).u8();
  }
}
