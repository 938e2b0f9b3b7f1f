package org.quorate.tlog;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The entry bundles of c2sp.org/tlog-tiles: each entry follows its 16-bit big-endian length. */
public final class EntryBundle {
  /** The longest entry that the length prefix can express. */
  public static final int MAX_ENTRY_BYTES = 0xffff;

  /** The longest bundle: a full one of longest entries. */
  public static final int MAX_BYTES = Tile.WIDTH * (Short.BYTES + MAX_ENTRY_BYTES);

  private EntryBundle() {}

  public static byte[] encode(List<byte[]> entries) {
    int length = 0;
    for (byte[] entry : entries) {
      if (entry.length > MAX_ENTRY_BYTES) {
        throw new IllegalArgumentException(
            "an entry of " + entry.length + " bytes is over the limit of " + MAX_ENTRY_BYTES);
      }
      length += Short.BYTES + entry.length;
    }
    ByteBuffer out = ByteBuffer.allocate(length);
    entries.forEach(entry -> out.putShort((short) entry.length).put(entry));
    return out.array();
  }

  /** Reads exactly {@code width} entries; anything else is an IllegalArgumentException. */
  public static List<byte[]> decode(byte[] bundle, int width) {
    ByteBuffer in = ByteBuffer.wrap(bundle);
    List<byte[]> entries = new ArrayList<>();
    while (entries.size() < width) {
      int length = in.remaining() < Short.BYTES ? -1 : Short.toUnsignedInt(in.getShort());
      if (length < 0 || length > in.remaining()) {
        throw new IllegalArgumentException(
            "the bundle ends after " + entries.size() + " of its " + width + " entries");
      }
      byte[] entry = new byte[length];
      in.get(entry);
      entries.add(entry);
    }
    if (in.hasRemaining()) {
      throw new IllegalArgumentException("the bundle has bytes after its " + width + " entries");
    }
    return entries;
  }
}
