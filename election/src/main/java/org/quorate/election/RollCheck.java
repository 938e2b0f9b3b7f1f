package org.quorate.election;

import java.io.IOException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import org.quorate.protocol.roll.Roll;

/** Checks that a roll holds one distinct, valid, non-identity key a member. */
final class RollCheck {
  private RollCheck() {}

  static void check(ColumnFile roll, Progress.Task task) throws IOException {
    Fingerprints hash = new Fingerprints();
    long[] fingerprints = new long[roll.size()];
    Parallel.forEachChunk(
        roll.size(),
        ColumnFile.WORK_CHUNK,
        (from, to) -> {
          Roll.check(roll.entries(from, to), from);
          for (int member = from; member < to; member++) {
            fingerprints[member] = hash.of(roll.entry(member));
          }
          task.advance(to - from);
        });
    Fingerprints.Suspects suspects = Fingerprints.suspects(fingerprints);
    Map<String, Integer> holders = new HashMap<>();
    for (int member = 0; !suspects.isEmpty() && member < roll.size(); member++) {
      byte[] key = roll.entry(member);
      if (suspects.test(hash.of(key))) {
        Integer earlier = holders.put(HexFormat.of().formatHex(key), member);
        if (earlier != null) {
          throw new IllegalArgumentException(
              "members %d and %d have the same key".formatted(earlier, member));
        }
      }
    }
  }
}
