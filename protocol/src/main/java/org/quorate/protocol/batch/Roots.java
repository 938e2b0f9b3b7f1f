package org.quorate.protocol.batch;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quorate.group.Point;

/**
 * The square roots of the points that one stage decodes for one item, 32 bytes each. Anyone may
 * have supplied them: wrong or missing ones only cost the time to compute them. For one thread at a
 * time.
 */
public final class Roots {
  private byte[] bytes;

  public Roots(byte[] given) {
    bytes = given;
  }

  /** Do not modify. */
  public byte[] bytes() {
    return bytes;
  }

  /** Runs a decoder on all items' roots, joined. Item i's points end at {@code ends[i]}. */
  static <R> R pooled(
      List<@Nullable Roots> items, int[] ends, Function<byte @Nullable [], R> decoder) {
    if (items.stream().allMatch(Objects::isNull)) {
      return decoder.apply(null);
    }
    byte[] joined = new byte[ends[ends.length - 1] * Point.BYTES];
    for (int i = 0, from = 0; i < ends.length; from = ends[i++] * Point.BYTES) {
      Roots item = items.get(i);
      if (item != null) {
        int room = ends[i] * Point.BYTES - from;
        System.arraycopy(item.bytes, 0, joined, from, Math.min(room, item.bytes.length));
      }
    }
    R decoded = decoder.apply(joined);
    for (int i = 0, from = 0; i < ends.length; from = ends[i++] * Point.BYTES) {
      Roots item = items.get(i);
      if (item != null) {
        item.bytes = Arrays.copyOfRange(joined, from, ends[i] * Point.BYTES);
      }
    }
    return decoded;
  }
}
