package org.quorate.replica.sequencer;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.quorate.base.ByteWriter;
import org.quorate.base.Require;
import org.quorate.consensus.Digest;
import org.quorate.consensus.Membership;
import org.quorate.consensus.ReplicaSignature;
import org.quorate.consensus.Signatures;
import org.quorate.group.MultiScalar;
import org.quorate.group.Schnorr;
import org.quorate.group.SigningKey;
import org.quorate.group.VerifyingKey;

/**
 * The replicas' Schnorr keys. Every ack and vote is bound to one election, and an ack also to the
 * latest restore, which keeps no batch that was not in the log. Thread-safe.
 */
public final class Committee {
  private static final String ACK = "quorate/batch-ack/1";
  private static final String STORED = "quorate/batch-stored/1";
  private static final String VOTE = "quorate/vote/1";

  /** About a millisecond of checking. */
  private static final int CLAIMS_PER_THREAD = 160;

  private final byte[] electionId;
  private final List<VerifyingKey> keys;
  private final Membership members;
  private final OwnReplicas own;
  private volatile long restoredRound;

  /** Takes the keys in order, replica 1 first. */
  public Committee(byte[] electionId, List<VerifyingKey> keys) {
    this(electionId, keys, OwnReplicas.NONE);
  }

  public Committee(byte[] electionId, List<VerifyingKey> keys, OwnReplicas own) {
    this.own = own;
    this.electionId = electionId.clone();
    this.keys = keys.stream().map(VerifyingKey::precomputed).toList();
    members = new Membership(keys.size());
  }

  /** From now on acks are made and checked for the board that was restored to this round. */
  public void restoredTo(long round) {
    restoredRound = round;
  }

  /** The round of the latest restore, or 0. */
  public long restoredRound() {
    return restoredRound;
  }

  public Membership members() {
    return members;
  }

  public OwnReplicas own() {
    return own;
  }

  public int faults() {
    return members.faults();
  }

  public int quorum() {
    return members.quorum();
  }

  public byte[][] signAcks(SigningKey key, List<Digest> batches, boolean verified) {
    return key.signAll(verified ? ACK : STORED, batches.stream().map(this::ackOf).toList());
  }

  /** Tells for each ack whether it is valid. Throws if a signer is not a member. */
  public boolean[] checkAcks(Digest batch, List<Ack> acks) {
    return Schnorr.verifyAll(acks.stream().map(ack -> ackClaim(batch, ack)).toList());
  }

  private Schnorr.Claim ackClaim(Digest batch, Ack ack) {
    return new Schnorr.Claim(
        key(ack.replica()), ack.verified() ? ACK : STORED, ackOf(batch), ack.signature());
  }

  private byte[] ackOf(Digest batch) {
    long round = restoredRound;
    ByteWriter statement = new ByteWriter().raw(batch.bytes());
    return bind((round == 0 ? statement : statement.u64(round)).bytes());
  }

  /** Tells whether the certificate holds valid acks only, from a quorum. */
  public boolean verifies(Certificate certificate) {
    return verifiesAll(List.of(certificate));
  }

  /**
   * Tells whether every certificate is valid, with one batched check. It does not look for the bad
   * ones, so forgeries cost no more than the real thing.
   */
  public boolean verifiesAll(List<Certificate> certificates) {
    List<Schnorr.Claim> claims = new ArrayList<>();
    for (Certificate certificate : certificates) {
      if (!members.contains(certificate.header().origin()) || !certificate.hasEnoughAcks(members)) {
        return false;
      }
      certificate.acks().forEach(ack -> claims.add(ackClaim(certificate.digest(), ack)));
    }
    // Many workers make many certificates, and the voting thread must not check them all alone.
    return IntStream.range(0, Math.ceilDiv(claims.size(), CLAIMS_PER_THREAD))
        .parallel()
        .map(part -> part * CLAIMS_PER_THREAD)
        .allMatch(
            from ->
                allHold(claims.subList(from, Math.min(claims.size(), from + CLAIMS_PER_THREAD))));
  }

  private static boolean allHold(List<Schnorr.Claim> claims) {
    MultiScalar sum = new MultiScalar();
    for (Schnorr.Equation equation : Schnorr.prepareAll(claims)) {
      if (equation == null) {
        return false;
      }
      equation.addTo(sum);
    }
    return sum.isIdentity();
  }

  /** Returns the signer and checker of consensus votes for the holder of a key. */
  public Signatures votes(SigningKey key) {
    return new Signatures() {
      @Override
      public byte[] sign(byte[] statement) {
        return key.sign(VOTE, bind(statement));
      }

      @Override
      public boolean[] verify(byte[] statement, List<ReplicaSignature> signatures) {
        byte[] message = bind(statement);
        return Schnorr.verifyAll(
            signatures.stream()
                .map(one -> new Schnorr.Claim(key(one.replica()), VOTE, message, one.signature()))
                .toList());
      }
    };
  }

  VerifyingKey key(int replica) {
    Require.that(members.contains(replica), "the signer is not a replica of this election");
    return keys.get(replica - 1);
  }

  private byte[] bind(byte[] statement) {
    return new ByteWriter().countedBytes(electionId).raw(statement).bytes();
  }
}
