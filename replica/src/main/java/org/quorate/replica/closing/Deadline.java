package org.quorate.replica.closing;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.quorate.boardclient.health.BoardClocks;
import org.quorate.net.Endpoint;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.entries.Close;
import org.quorate.protocol.entries.ExtensionSignatures;
import org.quorate.replica.worker.ClockHistory;
import org.quorate.replica.worker.LogIndex;
import org.quorate.replica.worker.PassedMark;
import org.quorate.replica.worker.PathNumbers;
import org.quorate.replica.worker.Replica;

/** Tells whether the log's current deadline and its grace are over. No one clock decides that. */
public final class Deadline {
  /** Time for a poll of the clocks, which may differ by some seconds. */
  private static final Duration TO_CONFIRM = Duration.ofSeconds(10);

  private final Replica replica;
  private final LogIndex log;
  private final ClockHistory own;
  private final BoardClocks board;
  private final PassedMark mark;
  private final ExtensionSignatures extensions;
  private final CloseSignatures closes;

  public Deadline(Replica replica, LogIndex log, Path folder) throws IOException {
    this.replica = replica;
    this.log = log;
    this.extensions = new ExtensionSignatures(replica.manifest());
    this.closes = new CloseSignatures(extensions);
    this.own = new ClockHistory(replica.clock());
    this.board = new BoardClocks(replica.election().definition(), replica.peers()::book, this::ask);
    this.mark = new PassedMark(folder);
    mark.latest().ifPresent(board::recallPassed);
  }

  /** This worker's clock stands for its replica's, whose address it may be unable to call. */
  private CompletableFuture<Response> ask(Endpoint worker, Request request, Duration timeout) {
    return worker.pin().equals(replica.keys().tls().pin())
        ? passed(request).now()
        : replica.peers().send(worker, request, timeout);
  }

  /** The signatures on later deadlines that this worker has seen. */
  public ExtensionSignatures extensions() {
    return extensions;
  }

  CloseSignatures closes() {
    return closes;
  }

  /**
   * Whether too few authorities still agree to this close. Signatures that the worker holds count
   * beside the entry's, so a liar who takes back its own cannot spoil the entry.
   */
  public boolean isTakenBack(Close close) {
    return close instanceof Close.Scheduled scheduled
        && log.closePosition() == LogIndex.UNDECIDED
        && scheduled.deadline().equals(log.deadline())
        && closes.standing(scheduled.deadline(), scheduled.signatures()).size()
            < replica.election().definition().threshold();
  }

  /** When the board stops taking ballots, as the log stands. */
  public Instant graceEnds() {
    return log.deadline().plus(replica.election().definition().grace());
  }

  /**
   * Whether this worker's own clock and then a quorum's, all at once, have been past it, and no
   * quorum has said otherwise since. It is so only once that is on disk.
   */
  public boolean isOver() {
    Instant time = graceEnds();
    return board.hasPassed(time) && mark.covers(time);
  }

  /**
   * Whether this worker's own clock is past it, and too few replicas have just said otherwise to
   * rule out that a quorum is. That covers the time before a poll succeeds, as after a restart.
   */
  public boolean isInDoubt() {
    Instant time = graceEnds();
    return !replica.clock().instant().isBefore(time) && !board.isStillAhead(time);
  }

  /** Whether the clocks let this worker take and acknowledge ballots. */
  public boolean admitsBallots() {
    return !isOver() && !isInDoubt();
  }

  /** Whether the close is due, and this worker has failed for a while to confirm that. */
  public boolean holdsUpTheClose() {
    return log.closePosition() == LogIndex.UNDECIDED
        && replica.clock().instant().isAfter(graceEnds().plus(TO_CONFIRM))
        && isInDoubt()
        && !isOver();
  }

  /** Call it several times a second. */
  public void tick() throws IOException {
    own.read();
    Instant time = graceEnds();
    if (board.hasPassed(time)) {
      mark.raise(time);
    } else if (mark.latest().filter(board::hasPassed).isEmpty()) {
      mark.clear();
    }
    if (log.closePosition() == LogIndex.UNDECIDED
        && (own.pastFor(time).isPresent() || board.hasPassed(time))) {
      board.poll(time);
    }
  }

  /** Answers {@link BoardClocks#PATH}. */
  public Response passed(Request request) {
    return own.pastFor(Instant.ofEpochMilli(PathNumbers.after(BoardClocks.PATH, request, 1)[0]))
        .map(since -> Response.text(200, String.valueOf(since.toMillis())))
        .orElseGet(() -> Response.text(425, "this replica's clock has not reached that time"));
  }
}
