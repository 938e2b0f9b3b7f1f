package org.quorate.authority.issuing;

import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.quorate.authority.identity.Authority;
import org.quorate.authority.line.Attendance;
import org.quorate.net.Response;
import org.quorate.protocol.line.OpenHeaders;
import org.quorate.protocol.line.Ticket;

/**
 * Decides whose open has come in time. A server that may have kept anyone waiting near the deadline
 * cannot tell, so it lets everyone in during the grace period. Thread-safe.
 */
final class DoorHours {
  private static final Response EARLY =
      Response.text(OpenHeaders.TOO_EARLY, "voting has not opened yet");
  private static final Response LATE = Response.text(410, "the deadline has passed");

  private final Authority self;
  private final VotingHours hours;
  private final LongSupplier uptime;
  private final LongSupplier keptWaiting;
  private final LongSupplier unansweredFor;
  private final Attendance attendance;

  /** The last two are as in {@link Attendance#tick}. */
  DoorHours(
      Authority self,
      VotingHours hours,
      LongSupplier uptime,
      LongSupplier keptWaiting,
      LongSupplier unansweredFor) {
    this.self = self;
    this.hours = hours;
    this.uptime = uptime;
    this.keptWaiting = keptWaiting;
    this.unansweredFor = unansweredFor;
    long opens = self.definition().opens().toEpochMilli();
    attendance = new Attendance(opens, now(), uptime.getAsLong(), keptWaiting.getAsLong());
  }

  synchronized void tick() {
    attendance.tick(
        deadline(), now(), uptime.getAsLong(), keptWaiting.getAsLong(), unansweredFor.getAsLong());
  }

  /** When one who reaches the server now counts as having come. */
  long arrival() {
    if (hours.phase() != VotingHours.Phase.GRACE) {
      return now();
    }
    // She may be the one who was kept waiting, since the last tick.
    tick();
    return attendance.arrival(deadline(), now());
  }

  /** Each time is her {@link #arrival}. */
  List<Ticket> tickets(List<Ticket.Arrival> came) {
    List<Ticket.Arrival> dated =
        came.stream()
            .map(one -> new Ticket.Arrival(one.member(), hours.arrivalOf(one.member(), one.time())))
            .toList();
    return Ticket.issueAll(self.manifest(), self.number(), self.secrets(), dated);
  }

  /** The answer to every open just now, if there is one. */
  @Nullable Response refusalOfAll() {
    Response closed = hours.closed();
    return closed != null
        ? closed
        : switch (hours.phase()) {
          case EARLY -> EARLY;
          case OPEN, GRACE -> null;
          case CLOSED -> LATE;
        };
  }

  /** Null if she is let in. {@code came} is her {@link #arrival}. It may check a signature. */
  @Nullable Response refusal(int member, long came, @Nullable Ticket ticket) {
    long deadline = deadline();
    Response ofAll = refusalOfAll();
    if (ofAll != null || hours.arrivalOf(member, came) < deadline) {
      return ofAll;
    }
    return ticket != null && ticket.time() < deadline && ticket.isFor(self.manifest(), member)
        ? null
        : LATE;
  }

  private long now() {
    return hours.now().toEpochMilli();
  }

  private long deadline() {
    return hours.closes().toEpochMilli();
  }
}
