package org.quorate.tlog;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.quorate.base.Malformed;

/** The entry bundles of c2sp.org/tlog-tiles: each entry follows its 16-bit big-endian length. */
public final class EntryBundle {
  /** The longest entry that the length prefix can express. */
  public static final int MAX_ENTRY_BYTES = 0xffff;

  /** The longest bundle: a full one of longest entries. */
  public static final int MAX_BYTES = Tile.WIDTH * (Short.BYTES + MAX_ENTRY_BYTES);

  private EntryBundle() {}

  public static byte[] encode(List<byte[]> entries) {

    for (byte[] entry : entries) {
      if (entry.length > MAX_ENTRY_BYTES) {
        throw new Malformed(
            "an entry of " + entry.length + " bytes is over the limit of " + MAX_ENTRY_BYTES);
      }
    }
    ByteBuffer out = ByteBuffer.allocate(encodedBytes(entries));
    entries.forEach(entry -> out.putShort((short) entry.length).put(entry));
    return out.array();
  }

  /** The length of what {@link #encode} gives. */
  public static int encodedBytes(List<byte[]> entries) {
    return entries.stream().mapToInt(entry -> Short.BYTES + entry.length).sum();
  }

  /** Reads exactly {@code width} entries; anything else is an IllegalArgumentException. */
  public static List<byte[]> decode(byte[] bundle, int width) {
    List<byte[]> entries = decodeUpTo(bundle, width);
    if (entries.size() < width) {
      throw new Malformed(
          "the bundle ends after " + entries.size() + " of its " + width + " entries");
    }
    if (encodedBytes(entries) < bundle.length) {
      throw new Malformed("the bundle has bytes after its " + width + " entries");
    }
    return entries;
  }

  /** For a bundle that may be damaged: reads entries for as long as their lengths fit. */
  public static List<byte[]> decodeAsFarAsPossible(byte[] bundle) {
    return decodeUpTo(bundle, Tile.WIDTH);
  }

  private static List<byte[]> decodeUpTo(byte[] bundle, int width) {
    ByteBuffer in = ByteBuffer.wrap(bundle);
    List<byte[]> entries = new ArrayList<>();
    while (entries.size() < width && in.remaining() >= Short.BYTES) {
      int length = Short.toUnsignedInt(in.getShort());
      if (length > in.remaining()) {
        break;
      }
      byte[] entry = new byte[length];
      in.get(entry);
      entries.add(entry);
    }
    return entries;
  }
}
