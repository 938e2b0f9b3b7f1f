package org.quorate.desk;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import org.quorate.registrar.DeskRefusal;

/**
 * Sends the new codes that the mail server did not take, until it does. The register's journal says
 * which those are, so neither a restart nor another machine forgets one. For one thread at a time.
 */
final class OwedCodes {
  /** Each later wait is twice the last. */
  static final Duration FIRST_WAIT = Duration.ofSeconds(5);

  /** A message that is not taken costs two transactions, and the authorities' room is bounded. */
  static final Duration LONGEST_WAIT = Duration.ofMinutes(10);

  private final ClerkActions work;

  /** Members' ids. Whoever was tried last is at the end, so that nobody holds up the rest. */
  private final SequencedSet<String> line = new LinkedHashSet<>();

  private Instant lastTry = Instant.EPOCH;
  private Duration wait = Duration.ZERO;

  OwedCodes(ClerkActions work) {
    this.work = work;
  }

  /** Call it every few seconds. It stops at the first message that is offered and not taken. */
  void sendIfDue(BooleanSupplier isStopping) throws IOException {
    List<String> owed = work.owed();
    line.retainAll(owed);
    if (line.addAll(owed)) {
      wait = Duration.ZERO;
    }
    Instant now = work.live().desk.clock().instant();
    if (Duration.between(lastTry, now).abs().compareTo(wait) < 0) {
      return;
    }
    lastTry = now;
    wait =
        Duration.ofSeconds(
            Math.clamp(2 * wait.toSeconds(), FIRST_WAIT.toSeconds(), LONGEST_WAIT.toSeconds()));
    for (String id : List.copyOf(line)) {
      if (isStopping.getAsBoolean()) {
        return;
      }
      line.addLast(id);
      try {
        work.mailAgain(id);
      } catch (DeskRefusal refusal) {
        if (StaffStore.Ending.after(refusal) == StaffStore.Ending.CODE_NOT_SENT) {
          return;
        }
      }
    }
  }
}
