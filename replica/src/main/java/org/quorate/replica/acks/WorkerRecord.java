package org.quorate.replica.acks;

import org.quorate.base.Backoff;
import org.quorate.base.RunningMedian;

/**
 * How promptly one worker of another replica has acknowledged batches. After a late answer, or
 * none, no certificate is planned on it until it has passed some trials on which nothing depends.
 */
final class WorkerRecord {
  private static final int TRIALS = 4;

  /** Trials start this long after a first fault, and twice as long after each further one. */
  private static final long FIRST_REST_MS = 100;

  private static final int MAX_DOUBLINGS = 7;

  /** This many prompt verifications in a row cancel one strike. */
  private static final int ANSWERS_PER_STRIKE = 32;

  /** Workers whose verified acks come within this are equally good. */
  private static final double LEAST_TURN_MS = 8;

  private static final double MOST_VERIFY_MS = 2000;

  /** Each verification weighs this much in the share of late ones. */
  private static final double WEIGHT = 1.0 / 16;

  private static final double MOST_LATE_SHARE = 1.0 / 3;

  private final Backoff rest = new Backoff(FIRST_REST_MS, MAX_DOUBLINGS, 1);
  private final RunningMedian verifyMs = new RunningMedian(1, 1.125, MOST_VERIFY_MS);
  private int trialsLeft;
  private int prompt;
  private boolean wasSlow;
  private double lateShare;
  private boolean lastWasLate;
  private long struckAt = Long.MIN_VALUE;

  /**
   * Takes the wait for a verified ack. Its round trip is left in, or all origins would rush to
   * whoever was quickest a moment ago.
   */
  void verifiedIn(long millis) {
    verifyMs.add(millis);
  }

  /** How long its turn as a verifier lasts, so that a busy or far worker gets fewer. */
  double turnLength() {
    return Math.max(LEAST_TURN_MS, verifyMs.value());
  }

  boolean isQuick() {
    return trialsLeft == 0;
  }

  /**
   * Whether it is answering, and mostly verifies in time. On a busy board every worker is slow now
   * and then, so few are quick at one moment, while all that are healthy keep up.
   */
  boolean keepsUp() {
    return isQuick() || (!lastWasLate && lateShare <= MOST_LATE_SHARE);
  }

  /** Call it once for each request: at its answer, or when that becomes late. */
  void note(boolean verifying, boolean late) {
    lastWasLate = late;
    if (verifying) {
      lateShare += WEIGHT * ((late ? 1 : 0) - lateShare);
    }
  }

  /** It gave a false signature, however promptly. */
  void disown() {
    lateShare = 1;
  }

  /** Lower is better: 0 for a quick worker. */
  int rank() {
    return isQuick() ? 0 : rest.faults() + 1;
  }

  /** Tells whether to give it a trial now. The next then waits for this one's outcome. */
  boolean takesTrial(long now, long patienceMs) {
    boolean due = !isQuick() && rest.isOver(now);
    if (due) {
      rest.endAt(now + patienceMs);
    }
    return due;
  }

  /** Once may be chance. Twice running is a fault, though nothing was asked again for it. */
  void verifiedSlowly(long askedAt, long now) {
    if (wasSlow || !isQuick()) {
      failed(askedAt, true, now);
    }
    wasSlow = true;
  }

  void verifiedPromptly(long now) {
    wasSlow = false;
    if (trialsLeft > 0) {
      trialsLeft--;
      rest.endAt(now);
    } else if (++prompt == ANSWERS_PER_STRIKE) {
      prompt = 0;
      rest.answered();
    }
  }

  /**
   * Requests that were in flight together count once. While it rests it is still sent batches to
   * store, and failing those does not lengthen its rest.
   */
  void failed(long askedAt, boolean wasVerifying, long now) {
    if (askedAt > struckAt && (isQuick() || wasVerifying)) {
      struckAt = now;
      trialsLeft = TRIALS;
      prompt = 0;
      rest.failed(now);
    }
  }
}
