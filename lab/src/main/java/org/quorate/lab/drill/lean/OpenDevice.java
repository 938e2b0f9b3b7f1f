package org.quorate.lab.drill.lean;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import org.quorate.boardclient.reading.Proven;
import org.quorate.group.Entropy;
import org.quorate.group.Schnorr;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.masking.UnwrapKey;
import org.quorate.protocol.masking.Voter;
import org.quorate.protocol.roll.Credential;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.tlog.TreeHead;
import org.quorate.voter.casting.StandIn;

/**
 * The device of all of a generator's lean voters. It checks each receipt's path, and the signatures
 * on each head once. It verifies no other signature. Thread-safe.
 */
public final class OpenDevice implements StandIn {
  /** Over a minute of a busy board's heads. */
  private static final int HEADS_KEPT = 2048;

  private final Manifest manifest;
  private final OpenVoter voter;
  private final Map<Integer, MemberKey> keys = new ConcurrentHashMap<>();
  private final SequencedSet<TreeHead> certified = new LinkedHashSet<>();

  /** {@link OpenVoter} puts her own key in its place. */
  private final UnwrapKey unused = UnwrapKey.draw(1, Entropy.secure()).getFirst();

  public OpenDevice(Manifest manifest) {
    this.manifest = manifest;
    voter = new OpenVoter(manifest);
  }

  /** Derives the keys of members who are about to come, which is cheaper together. */
  public void expect(List<Credential> credentials) {
    MemberKey.derive(manifest, credentials).forEach(key -> keys.put(key.member(), key));
  }

  /** She has gone, whether or not she needed her key. */
  public void forget(int member) {
    keys.remove(member);
  }

  @Override
  public MemberKey key(Credential credential) {
    MemberKey key = keys.get(credential.member());
    return key != null ? key : MemberKey.derive(manifest, List.of(credential)).getFirst();
  }

  @Override
  public Voter voter() {
    return voter;
  }

  @Override
  public UnwrapKey unwrapKey() {
    return unused;
  }

  @Override
  public boolean verifies(Schnorr.Claim ticket) {
    return true;
  }

  @Override
  public long position(Proven proven) {
    ClaimedReceipt receipt = ClaimedReceipt.read(proven.proof());
    if (isCertified(receipt.head())) {
      receipt.checkPath(proven.entry());
    } else {
      noteCertified(proven.verify(manifest.policy()).head().head());
    }
    return receipt.index();
  }

  private synchronized boolean isCertified(TreeHead head) {
    return certified.contains(head);
  }

  private synchronized void noteCertified(TreeHead head) {
    if (certified.add(head) && certified.size() > HEADS_KEPT) {
      certified.removeFirst();
    }
  }
}
