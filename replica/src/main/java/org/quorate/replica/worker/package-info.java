/**
 * A replica of the board: workers, which take and keep entries, and one sequencer, which orders
 * them.
 *
 * <h2>A ballot's way</h2>
 *
 * <ol>
 *   <li>{@code Intake} takes the post, and {@code VerifyQueue} verifies it by the next {@code
 *       Beat}.
 *   <li>{@code BatchSender} sends that beat's batch to one worker of every replica.
 *   <li>{@code BatchReceiver} there syncs it, with a {@code SiblingCopy}, and signs an ack. At f of
 *       them it is verified too.
 *   <li>A quorum of acks is a certificate, which the sequencer passes to all the others.
 *   <li>A leader proposes it. Each sequencer syncs and sends two votes, syncs the commit, and signs
 *       the new head.
 *   <li>{@code Follower} gets the entries and the certified head, and {@code Waiters} answers the
 *       post with the receipt.
 * </ol>
 *
 * <h2>A replica's states</h2>
 *
 * <pre>
 * state       it votes  it takes ballots  it leaves for
 * joining     no        no                starting, if no log has begun; abstaining, once a
 *                                         quorum of peers that are not joining has reported
 * damaged     no        no                starting, once peers have sent back what the disk lost
 * starting    no        no                abstaining, once it has reached what a quorum reports afresh
 * abstaining  no (1)    yes               voting, two rounds later
 * voting      yes       yes               stalled, if a ballot goes unordered for 2 s
 * stalled     yes       no                voting, once the log has decided those ballots
 * stopped     no        no                (every state leaves for this on a crash or a failed write)
 * </pre>
 *
 * <p>Every run begins in one of the first three: joining if it has no log and began after voting
 * opened, or was joining when it stopped ({@code Joining}); damaged if its disk shows that it once
 * held more ({@code HighWaterMark}); and else starting ({@code Recovery}). (1) It may help to
 * nullify a round that a quorum of others has given up.
 *
 * <p>Three conditions lie across these. A worker that lacks committed batches serves voters, but is
 * not healthy until it has fetched them. A replica that hears no quorum is <em>cut off</em>: it is
 * not healthy, and does not say that a member has not voted. And the others <em>pass over</em> a
 * replica that lags or wastes its turns, as leader and as verifier, without its knowing.
 */
package org.quorate.replica.worker;
