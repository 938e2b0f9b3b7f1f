package org.quorate.sequencer;

import java.util.Arrays;
import java.util.List;
import org.quorate.consensus.Decoder;
import org.quorate.consensus.Digest;
import org.quorate.consensus.Encoder;

/**
 * What the sequencer knows of one log entry.
 *
 * @param key the member of a ballot, the authority of an opening, or 0 for the close
 */
public record Item(Kind kind, int key, byte[] leafHash) {
  static final int BYTES = 5 + Digest.BYTES;

  /** The kinds of entry after the manifest. */
  public enum Kind {
    BALLOT(0),
    CLOSE(1),
    OPENING(2);

    private static final List<Kind> BY_CODE = List.of(values());

    private final int code;

    Kind(int code) {
      this.code = code;
    }
  }

  public Item {
    Decoder.require(key >= 0, "an item's key is negative");
    Decoder.require(leafHash.length == Digest.BYTES, "a leaf hash has 32 bytes");
  }

  void write(Encoder out) {
    out.u8(kind.code).u32(key).fixed(leafHash);
  }

  static Item read(Decoder in) {
    return new Item(in.oneOf(Kind.BY_CODE), in.u32(), in.fixed(Digest.BYTES));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Item that
        && kind == that.kind
        && key == that.key
        && Arrays.equals(leafHash, that.leafHash);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(leafHash);
  }
}
