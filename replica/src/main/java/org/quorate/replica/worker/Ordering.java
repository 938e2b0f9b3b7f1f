package org.quorate.replica.worker;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.quorate.boardclient.closing.WillingSpans;
import org.quorate.boardclient.health.BoardProbe;
import org.quorate.replica.closing.WillingCalls;
import org.quorate.replica.duty.WorkerLoad;
import org.quorate.replica.sequencer.Ack;
import org.quorate.replica.sequencer.BatchHeader;
import org.quorate.replica.sequencer.Certificate;
import org.quorate.replica.sequencer.Feed;
import org.quorate.replica.sequencer.Sequencer;
import org.quorate.tlog.Hash;

/** A worker's view of its own replica's sequencer, in this process or another. */
public interface Ordering {
  /** May be lost; the worker repeats it until the log has decided the batch. */
  void submit(Certificate certificate);

  /**
   * Tells of an ack that this worker gives, and may be lost. A leader can make a certificate from
   * it, so it must wait for all that the answer to the batch's origin waits for.
   */
  void acked(BatchHeader header, Ack ack);

  /**
   * A long poll for the entries from a position on, and for a newer certified head. It fails once
   * the sequencer has been silent for some seconds, and lasts while an answer is arriving.
   */
  CompletableFuture<Feed> feed(long position, long headSize);

  /** Tells how long a sync takes on this worker's slow disk. It may be lost, and soon lapses. */
  void syncsTake(long ms);

  /** Tells how a worker is doing. Call it often: it may only leave with the next poll. */
  void report(WorkerLoad load);

  /** The workers to which sealers should post, from 0, or none while that is not known. */
  List<Integer> onDuty();

  CompletableFuture<Sequencer.Status> status();

  /** A size of this replica's log that holds every entry with a receipt. See {@code SizePoll}. */
  CompletableFuture<Long> confirmedSize();

  /** The sequencers' signatures on a probe: a quorum's, or as many as came. */
  CompletableFuture<List<BoardProbe.Signed>> probe(Hash challenge);

  /** See {@link WillingCalls}. */
  CompletableFuture<WillingSpans> willing(int authority, long deadline, WillingSpans.Span span);
}
