package org.quorate.replica.node;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.quorate.boardclient.health.BoardProbe;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Routes;
import org.quorate.replica.worker.PeerPorts;
import org.quorate.replica.worker.PeerProtocol;
import org.quorate.replica.worker.ProbeQuorum;
import org.quorate.replica.worker.Replica;
import org.quorate.tlog.Hash;

/**
 * A sequencer's part in a {@link BoardProbe}: it gathers a quorum's signatures, and gives its own.
 */
final class SequencerProbe {
  private final PeerPorts peers;
  private final BooleanSupplier votes;
  private final IntPredicate understands;
  private final ProbeQuorum signatures;

  /**
   * {@code votes} tells whether this sequencer would vote for a block now. A peer takes part only
   * while it {@code understands} that one's messages, since a link that works does not show that
   * votes count.
   */
  SequencerProbe(Replica replica, BooleanSupplier votes, IntPredicate understands) {
    this.understands = understands;
    this.peers = replica.peers();
    this.votes = votes;
    signatures = new ProbeQuorum(replica, BoardProbe.Role.SEQUENCER);
  }

  CompletableFuture<List<BoardProbe.Signed>> run(Hash challenge) {
    Request request = Request.post(PeerProtocol.PROBE_VOTE, challenge.bytes());
    return signatures.gather(
        challenge,
        replica ->
            replica == peers.self()
                ? vote(challenge).now()
                : understands.test(replica)
                    ? peers.ask(peers.sequencer(replica), request, ProbeQuorum.TIMEOUT)
                    : Response.busy(Duration.ZERO).now());
  }

  /**
   * Answers {@link PeerProtocol#PROBE_VOTE}. A real vote travels on the voter's own connection, so
   * it signs only once it has called the asker back.
   */
  CompletableFuture<Response> answer(Request request) {
    Hash challenge = Hash.of(request.body());
    return peers
        .ask(
            peers.sequencer(peers.sender(request)), Request.get(Routes.HEALTH), ProbeQuorum.TIMEOUT)
        .handle(
            (_, failure) ->
                failure == null && understands.test(peers.sender(request))
                    ? vote(challenge)
                    : Response.busy(Duration.ZERO));
  }

  private Response vote(Hash challenge) {
    return votes.getAsBoolean() ? signatures.sign(challenge) : Response.busy(Duration.ZERO);
  }
}
