package org.quorate.memberlist;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.quorate.election.Progress;
import org.quorate.tlog.Sha256;

/**
 * A list that is read several times, perhaps for days. Someone may save it meanwhile, and a row
 * could then be half of one member's and half of another's. So no row is given that differs from
 * the first reading.
 */
public final class SteadyList {
  private final MemberList list;
  private long @Nullable [] first;

  public SteadyList(MemberList list) {
    this.list = list;
  }

  /** As {@link MemberList#forEach}, but fails at the first row that has changed. */
  public void forEach(String what, Progress progress, MemberList.Visitor visitor)
      throws IOException {
    long[] before = first;
    LongStream.Builder seen = LongStream.builder();
    int[] count = {0};
    boolean[] visiting = {false};
    MemberList.Visitor checking =
        row -> {
          if (before == null) {
            seen.add(fingerprint(row));
          } else if (count[0] == before.length || before[count[0]++] != fingerprint(row)) {
            throw changed();
          }
          visiting[0] = true;
          visitor.visit(row);
          visiting[0] = false;
        };
    try {
      list.forEach(what, progress, checking);
    } catch (IllegalArgumentException e) {
      if (before == null || visiting[0]) {
        throw e;
      }
      // The first reading found no such fault.
      throw new IOException(changed().getMessage(), e);
    }
    if (before == null) {
      first = seen.build().toArray();
    } else if (count[0] < before.length) {
      throw changed();
    }
  }

  private static long fingerprint(Member row) {
    String cells = row.header.row.texts().hashCode() + String.join("\0", row.cells.texts());
    return ByteBuffer.wrap(Sha256.of(cells.getBytes(UTF_8))).getLong();
  }

  private IOException changed() {
    return new IOException(list.file() + " has changed since it was checked.");
  }
}
