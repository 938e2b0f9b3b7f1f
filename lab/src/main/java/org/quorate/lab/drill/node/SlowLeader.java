package org.quorate.lab.drill.node;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.quorate.consensus.Block;
import org.quorate.consensus.Message;
import org.quorate.consensus.QuorumCertificate;
import org.quorate.consensus.Timing;
import org.quorate.consensus.Vote;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.replica.sequencer.Envelope;
import org.quorate.replica.worker.PeerProtocol;

/**
 * Holds each of its proposals back for as long as the others will wait. It finds that time by
 * trial: a little longer after a proposal that was taken, and shorter after one that was not.
 */
final class SlowLeader implements Meddler {
  private static final double LONGEST_MS = 0.9 * Timing.DEFAULT.timeoutMs();

  private double delayMs = LONGEST_MS;
  private long proposedIn;
  private long judgedThrough;

  @Override
  public CompletableFuture<Response> outgoing(
      Endpoint to, Request request, Duration timeout, Network wire) {
    if (!request.path().startsWith(PeerProtocol.CONSENSUS)) {
      return wire.send(to, request, timeout);
    }
    Envelope honest = Envelope.decode(request.body());
    honest.consensus().forEach(this::note);
    List<Message> blocks = honest.consensus().stream().filter(Block.class::isInstance).toList();
    if (!blocks.isEmpty()) {
      byte[] late = new Envelope(List.of(), blocks, List.of()).encode();
      wire.after(delay(), () -> wire.tell(to, request.withBody(late)));
    }
    List<Message> rest = honest.consensus().stream().filter(m -> !(m instanceof Block)).toList();
    return wire.send(
        to,
        request.withBody(new Envelope(honest.certificates(), rest, honest.heads()).encode()),
        timeout);
  }

  private synchronized Duration delay() {
    return Duration.ofMillis((long) delayMs);
  }

  private synchronized void note(Message message) {
    if (message instanceof Block block) {
      proposedIn = block.round();
    } else if (message instanceof QuorumCertificate end
        && end.round() == proposedIn
        && judgedThrough < proposedIn) {
      judgedThrough = proposedIn;
      delayMs = Math.min(LONGEST_MS, delayMs * (end.kind() == Vote.Kind.NULLIFY ? 0.6 : 1.1));
    }
  }
}
