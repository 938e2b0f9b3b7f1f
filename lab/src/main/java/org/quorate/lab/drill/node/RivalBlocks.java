package org.quorate.lab.drill.node;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.UnaryOperator;
import org.quorate.consensus.Block;
import org.quorate.consensus.BlockId;
import org.quorate.consensus.Message;
import org.quorate.consensus.Signatures;
import org.quorate.consensus.Vote;
import org.quorate.election.ReplicaKeyring;
import org.quorate.group.VerifyingKey;
import org.quorate.protocol.definition.Manifest;
import org.quorate.replica.sequencer.Certificate;
import org.quorate.replica.sequencer.Committee;
import org.quorate.replica.sequencer.Payload;

/** Swaps a replica's proposals for valid blocks with other contents, and its votes to match. */
final class RivalBlocks {
  /** Votes for a proposal follow it within a few rounds. */
  private static final int REMEMBERED_ROUNDS = 256;

  private final Signatures signatures;
  private final UnaryOperator<List<Certificate>> change;
  private final ConcurrentSkipListMap<Long, BlockId> rivals = new ConcurrentSkipListMap<>();

  RivalBlocks(Manifest manifest, ReplicaKeyring keys, UnaryOperator<List<Certificate>> change) {
    List<VerifyingKey> replicas =
        manifest.definition().replicas().stream()
            .map(replica -> VerifyingKey.decode(replica.signingKey()))
            .toList();
    this.signatures = new Committee(manifest.id(), replicas).votes(keys.signing());
    this.change = change;
  }

  Message replace(Message honest) {
    if (honest instanceof Block block) {
      byte[] payload = Payload.encode(change.apply(Payload.decode(block.payload())));
      Block rival = new Block(block.round(), block.parent(), payload);
      rivals.put(block.round(), rival.id());
      rivals.headMap(block.round() - REMEMBERED_ROUNDS).clear();
      return rival;
    }
    if (honest instanceof Vote vote && vote.kind() != Vote.Kind.NULLIFY && proposedIn(vote)) {
      BlockId rival =
          Objects.requireNonNullElse(rivals.get(vote.subject().round()), vote.subject());
      return sign(vote.kind(), rival);
    }
    return honest;
  }

  /** Whether this vote is in a round for which a rival was proposed. */
  boolean proposedIn(Vote vote) {
    return rivals.containsKey(vote.subject().round());
  }

  Vote sign(Vote.Kind kind, BlockId subject) {
    return Vote.sign(kind, subject, signatures);
  }
}
