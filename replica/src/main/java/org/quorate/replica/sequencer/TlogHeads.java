package org.quorate.replica.sequencer;

import java.time.Clock;
import java.util.List;
import java.util.Map;
import org.quorate.tlog.Ed25519SecretKey;
import org.quorate.tlog.HeadSignature;
import org.quorate.tlog.HeadSigner;
import org.quorate.tlog.Policy;
import org.quorate.tlog.TreeHead;

/** Heads as C2SP checkpoints: this replica's log signature and a quorum of cosignatures. */
public final class TlogHeads implements Heads {
  private final Policy policy;
  private final HeadSigner signer;
  private final Clock clock;

  /** The clock only dates cosignatures. */
  public TlogHeads(
      Policy policy, int self, Ed25519SecretKey log, Ed25519SecretKey cosigner, Clock clock) {
    this.policy = policy;
    this.signer = new HeadSigner(policy, self, log, cosigner);
    this.clock = clock;
  }

  @Override
  public byte[] sign(TreeHead head) {
    return signer.sign(head, clock.instant().getEpochSecond()).encode();
  }

  @Override
  public boolean verifies(TreeHead head, Map<Integer, byte[]> byReplica) {
    try {
      List<HeadSignature> decoded = byReplica.values().stream().map(HeadSignature::decode).toList();
      policy.checkCosignatures(head, decoded);
      return decoded.stream()
          .map(HeadSignature::replica)
          .toList()
          .equals(List.copyOf(byReplica.keySet()));
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  @Override
  public byte[] assemble(TreeHead head, List<byte[]> signatures) {
    return policy.assemble(head, signatures.stream().map(HeadSignature::decode).toList()).note();
  }
}
