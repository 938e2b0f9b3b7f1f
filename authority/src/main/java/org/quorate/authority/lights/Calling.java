package org.quorate.authority.lights;

import java.util.Arrays;
import org.quorate.protocol.lights.Light;

/**
 * Which of the members who wait at home a server calls: those who began to wait before a time that
 * it moves on. It keeps nothing for them, and has no clock or lock. Times are ms of its uptime.
 *
 * <ul>
 *   <li>The longer its line and the larger the {@link CrowdSize}, the slower the call moves. So the
 *       line settles at one length for any crowd.
 *   <li>While it is idle the call moves ever faster, so it crosses a long outage in seconds.
 *   <li>But an idle server gains no lead on t busy or unheard authorities. It may be idle only
 *       because it is new or cut off, and would then call its share of the whole backlog at once.
 *   <li>A server with no line does not lag them either. So it is of use as soon as it is back.
 * </ul>
 *
 * <p>The figures were chosen in journal/lights.md.
 */
public final class Calling {
  /** With a line this long, it calls as many as it serves. */
  private static final double LEVEL = 4_500;

  /** So much more line halves its speed. */
  private static final double OCTAVE = 3_500;

  /** So much idle time doubles it. */
  private static final double IDLE_OCTAVE = 2_500;

  /** A shorter line is the usual wait for a seat, and no sign of load. */
  private static final int NO_LINE = 250;

  /** The lead that an idle server may always have. It covers the age of the others' word. */
  private static final int LEAD = 2_000;

  /** A server that stood still has called nobody meanwhile. */
  private static final int LONGEST_STEP = 1_000;

  /** By then one step crosses any outage. */
  private static final int LONGEST_IDLE = 60_000;

  private static final long NEVER = Long.MIN_VALUE / 4;

  private final int self;
  private final int threshold;

  /** For each authority, how far it had called when last heard. An idle one holds nobody back. */
  private final long[] peers;

  private final CrowdSize crowd = new CrowdSize();
  private double calling = NEVER;
  private double lead = LEAD;
  private long movedAt;
  private long idleFor;

  public Calling(int self, int authorities, int threshold) {
    this.self = self;
    this.threshold = threshold;
    peers = new long[authorities];
    Arrays.fill(peers, NEVER);
  }

  /** Another authority's server has just shown this light, and said whether it is idle. */
  public void hear(int authority, Light light, boolean idle, long now) {
    peers[authority - 1] = now - (isIdle(light.line(), idle) ? 0 : light.behind());
  }

  /** Another authority's server is up, and has no light yet. */
  public void hearStarting(int authority, long now) {
    peers[authority - 1] = now;
  }

  /** Whether it has heard enough authorities to know where to begin. */
  public boolean hasBegun() {
    return calling != NEVER;
  }

  /** Moves the call on, by the line that a newcomer would now find. */
  public void advance(int line, boolean hasSpareCpu, long now) {
    long others = others(now);
    long step = Math.min(now - movedAt, LONGEST_STEP);
    movedAt = now;
    if (!hasBegun()) {
      calling = others == NEVER ? NEVER : Math.min(now, others + LEAD);
      return;
    }
    boolean idle = isIdle(line, hasSpareCpu);
    idleFor = idle ? Math.min(idleFor + step, LONGEST_IDLE) : 0;
    crowd.observe(line, step);
    double speed = Math.pow(2, (LEVEL - line) / OCTAVE + idleFor / IDLE_OCTAVE) / crowd.multiple();
    double before = calling;
    double next = Math.min((double) now, calling + step * speed);
    if (idle) {
      calling = Math.max(calling, Math.min(next, others + lead));
    } else {
      calling = Math.max(calling, next);
      lead = Math.max(LEAD, calling - others);
    }
    crowd.called(calling - before, step);
    if (line < NO_LINE) {
      calling = Math.max(calling, (double) others);
    }
  }

  /** How far the call was behind the clock when it last moved. */
  public int behind() {
    return Math.clamp(Math.round(movedAt - calling), 0, Light.LONGEST);
  }

  /** A time that t others have not called past, so an honest one has not. */
  private long others(long now) {
    long[] sorted = peers.clone();
    sorted[self - 1] = now;
    Arrays.sort(sorted);
    return sorted[threshold - 1];
  }

  private static boolean isIdle(int line, boolean hasSpareCpu) {
    return hasSpareCpu && line < NO_LINE;
  }
}
