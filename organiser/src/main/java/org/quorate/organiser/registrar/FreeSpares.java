package org.quorate.organiser.registrar;

import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.quorate.organiser.members.Banding;
import org.quorate.protocol.entries.Amendment;

/**
 * The spares that seem free, and which of them goes out next. A board that was never restored gets
 * a band's lowest. A restore may lose some of those together with the file that gave them out, so a
 * restored board gets one of the upper half, at a place that differs for each restore.
 *
 * @param restore 0, or a number that tells the board's latest restore from any other
 */
record FreeSpares(BitSet all, Banding banding, long restore) {
  /** {@link Amendment#NONE} if the band has none. */
  int nextOf(int band) {
    IntStream free = all.stream().filter(spare -> banding.bandAt(spare) == band);
    if (restore == 0) {
      return free.findFirst().orElse(Amendment.NONE);
    }
    int[] rising = free.toArray();
    int belowTop = (int) (new SplittableRandom(restore).nextDouble() * (rising.length >> 1));
    return rising.length == 0 ? Amendment.NONE : rising[rising.length - 1 - belowTop];
  }
}
