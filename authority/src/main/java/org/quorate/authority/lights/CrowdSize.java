package org.quorate.authority.lights;

/**
 * How many times its capacity a server's crowd is, at the time up to which it calls. The server
 * cannot see those at home. But each ms that its call moves on brings some ms of work a little
 * later, and that work is what the line has gained and what has been served from it.
 */
final class CrowdSize {
  /** Members answer a call within about this long, since their lights are late. */
  private static final double ANSWER = 3_000;

  /** It forgets by the work that it calls and not by time, so a call that stands still keeps it. */
  private static final double MEMORY = 12_000;

  /** A shorter line runs out before a call is answered, so the server has called too few. */
  private static final int SHORT = 2_000;

  /** The excess over its capacity then halves in this time. */
  private static final double RELEASE = 1_000;

  /** Bounds keep a wrong length of line, or a long stall, from counting for long. */
  private static final double LEAST = 0.8;

  private static final double MOST = 32;

  /** A quicker call is crossing a time in which few came. */
  private static final double QUICKEST = 4;

  private double unanswered;
  private double answered = MEMORY;
  private double work = MEMORY;
  private int lastLine;

  /** It is 1 at least. */
  double multiple() {
    return Math.max(1, work / answered);
  }

  /** The call has moved on so far in a step of this length. */
  void called(double moved, long step) {
    unanswered += Math.min(moved, QUICKEST * step);
  }

  /** After a step of this length, the line is so long. */
  void observe(int line, long step) {
    double landed = unanswered * Math.min(1, step / ANSWER);
    double kept = Math.exp(-landed * multiple() / MEMORY);
    unanswered -= landed;
    answered = answered * kept + landed;
    work = work * kept + line - lastLine + step;
    lastLine = line;
    if (line < SHORT) {
      work = answered + (work - answered) * Math.pow(2, -step / RELEASE);
    }
    work = Math.clamp(work, answered * LEAST, answered * MOST);
  }
}
