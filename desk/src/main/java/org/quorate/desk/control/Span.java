package org.quorate.desk.control;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.operations.ClusterStatus;
import org.quorate.operations.LineForecast;
import org.quorate.operations.Outlook.Service;

/**
 * A stretch that the desk watched without a break, and in which the service did not change. Times
 * are in ms since 1970.
 *
 * @param ballots on the board at its end
 * @param waitMs the middle authority's forecast of a wait for a receipt. It is the most that the
 *     desk saw, as are the next two
 */
record Span(
    long from, long to, Service service, long ballots, long waitMs, long waiting, int busy) {
  /**
   * One look. It covers the time since the one before.
   *
   * @param sinceOutage for how long members have been able to vote
   */
  static Span of(long from, long to, ClusterStatus status, long ballotsBefore, long sinceOutage) {
    LineForecast line = status.outlook().line();
    // In a lull, servers still quote the last receipts' time.
    long receipt = status.ballots() > ballotsBefore ? Math.max(0, line.receiptMs()) : 0;
    // An outage holds some members in the line and others at the board, and nobody twice.
    long wait = Math.max(receipt, line.waitMs() + Math.min(receipt, sinceOutage));
    return new Span(
        from,
        to,
        status.outlook().service(),
        status.size() == 0 ? ballotsBefore : status.ballots(),
        wait,
        line.waiting(),
        Math.clamp(line.busy(), 0, 100));
  }

  Span and(Span next) {
    return new Span(
        from,
        next.to,
        service,
        next.ballots,
        Math.max(waitMs, next.waitMs),
        Math.max(waiting, next.waiting),
        Math.max(busy, next.busy));
  }

  /** The same, with a wait of its whole length at least. */
  Span waitedThrough() {
    return new Span(from, to, service, ballots, Math.max(waitMs, length()), waiting, busy);
  }

  long length() {
    return to - from;
  }

  byte[] encode() {
    return new ByteWriter()
        .u64(from)
        .u64(to)
        .u8(List.of(Service.values()).indexOf(service))
        .u64(ballots)
        .u64(waitMs)
        .u64(waiting)
        .u8(busy)
        .bytes();
  }

  static Span decode(byte[] bytes) {
    return ByteReader.whole(
        "span of the history",
        bytes,
        in ->
            new Span(
                in.u64(),
                in.u64(),
                in.oneOf(List.of(Service.values())),
                in.u64(),
                in.u64(),
                in.u64(),
                in.u8()));
  }
}
