package org.quorate.authority.counting;

import java.util.Map;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Require;
import org.quorate.protocol.entries.LogEvent;

/** What a count keeps of its amendments. A log may hold millions, so they are packed. */
final class LoggedAmendments {
  /** The position, and then each of the two roll indexes plus one. */
  private static final int BYTES = Long.BYTES + 2 * Integer.BYTES;

  private final ByteWriter packed = new ByteWriter();

  void add(long position, LogEvent.Amended amended) {
    packed.u64(position).u32(amended.revoke() + 1L).u32(amended.activate() + 1L);
  }

  /** Takes what {@link #encode} gave, or throws IllegalArgumentException. */
  void addAll(byte[] encoded) {
    Require.that(encoded.length % BYTES == 0, "an amendment is cut short");
    packed.raw(encoded);
  }

  byte[] encode() {
    return packed.bytes();
  }

  void addTo(Map<Long, LogEvent> byPosition) {
    for (ByteReader in = new ByteReader(encode()); in.remaining() > 0; ) {
      byPosition.put(in.u64(), new LogEvent.Amended(in.u32() - 1, in.u32() - 1));
    }
  }
}
