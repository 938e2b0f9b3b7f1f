package org.quorate.tlog;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.quorate.base.Malformed;

/**
 * Signs heads as one replica. It signs whatever it is given: two conflicting heads are evidence
 * against the replica, so the caller must sign only committed history.
 */
public final class HeadSigner {
  private final String origin;
  private final int replica;
  private final Ed25519SecretKey log;
  private final Ed25519SecretKey cosigner;

  /** Refuses keys that are not the ones that the policy lists for {@code replica}. */
  public HeadSigner(Policy policy, int replica, Ed25519SecretKey log, Ed25519SecretKey cosigner) {
    if (!policy
        .keys(replica)
        .equals(new ReplicaKeys(log.verifyingKey(), cosigner.verifyingKey()))) {
      throw new Malformed("these are not the log keys of replica " + replica);
    }
    this.origin = policy.origin();
    this.replica = replica;
    this.log = log;
    this.cosigner = cosigner;
  }

  /** Signs something about this log that is not a head, for {@link Policy#isStated}. */
  public byte[] state(String statement) {
    return cosigner.sign(NoteKey.stated(origin, statement));
  }

  /** A clock that is wildly wrong still gives a cosignature that the other replicas take. */
  public HeadSignature sign(TreeHead head, long clockSeconds) {
    long unixSeconds = Math.clamp(clockSeconds, 1, HeadSignature.LATEST_TIME);
    String text = Note.text(origin, head);
    return HeadSignature.of(
        replica,
        log.sign(text.getBytes(UTF_8)),
        unixSeconds,
        cosigner.sign(NoteKey.cosigned(text, unixSeconds)));
  }
}
