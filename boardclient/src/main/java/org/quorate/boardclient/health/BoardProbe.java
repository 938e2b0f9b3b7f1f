package org.quorate.boardclient.health;

import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Require;
import org.quorate.group.SigningKey;
import org.quorate.group.VerifyingKey;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Merkle;

/**
 * Measures whether the board can order a ballot. A worker sends the caller's nonce over the links
 * that a ballot takes, and returns the signatures of a quorum of workers and a quorum of
 * sequencers. So one worker's answer is enough, and no lying worker can give it alone or again.
 */
public final class BoardProbe {
  /** A nonce in hexadecimal follows it. */
  public static final String PATH = "/probe/";

  /** The most callers who share one probe. */
  public static final int MAX_NONCES = 512;

  private static final int SIGNATURE_BYTES = 64;
  private static final SecureRandom RANDOM = new SecureRandom();

  /** What a replica says by its signature. */
  public enum Role {
    /** A worker would acknowledge a ballot from the asker. */
    WORKER("quorate/probe-ack/1"),
    /** The sequencer takes part in consensus, and it and the asker can call each other. */
    SEQUENCER("quorate/probe-vote/1");

    private final String label;

    Role(String label) {
      this.label = label;
    }
  }

  /** One replica's signature. */
  public record Signed(int replica, byte[] signature) {
    public static ByteWriter writeAll(ByteWriter out, List<Signed> all) {
      return out.countedList(all, (one, to) -> to.u8(one.replica).raw(one.signature));
    }

    public static List<Signed> readAll(ByteReader in) {
      return in.countedList(255, one -> new Signed(one.u8(), one.raw(SIGNATURE_BYTES)));
    }
  }

  /** A worker's answer, for all the callers who shared the probe. */
  public record Proof(List<Hash> nonces, List<Signed> workers, List<Signed> sequencers) {
    private static final int VERSION = 1;

    public byte[] encode() {
      ByteWriter out = new ByteWriter().u8(VERSION);
      out.countedList(nonces, (nonce, to) -> to.raw(nonce.bytes()));
      return Signed.writeAll(Signed.writeAll(out, workers), sequencers).bytes();
    }

    /** Decodes untrusted bytes, or throws {@link IllegalArgumentException}. */
    public static Proof decode(byte[] bytes) {
      return ByteReader.whole(
          bytes,
          in -> {
            in.version(VERSION);
            List<Hash> nonces = in.countedList(MAX_NONCES, one -> Hash.of(one.bytes32()));
            return new Proof(nonces, Signed.readAll(in), Signed.readAll(in));
          });
    }
  }

  private final byte[] election;
  private final List<VerifyingKey> keys;
  private final int quorum;

  public BoardProbe(Manifest manifest) {
    election = manifest.id();
    keys =
        manifest.definition().replicas().stream()
            .map(replica -> VerifyingKey.decode(replica.signingKey()))
            .toList();
    quorum = manifest.definition().quorum();
  }

  /** What the replicas sign for these callers. */
  public static Hash challenge(List<Hash> nonces) {
    return Merkle.leaf(Hash.join(nonces));
  }

  /** The nonce in a request's path. */
  public static Hash nonceOf(String path) {
    return Hash.of(HexFormat.of().parseHex(path.substring(PATH.length())));
  }

  public byte[] sign(Role role, SigningKey key, Hash challenge) {
    return key.sign(role.label, statement(challenge));
  }

  public boolean verifies(Role role, Hash challenge, Signed signed) {
    return signed.replica >= 1
        && signed.replica <= keys.size()
        && keys.get(signed.replica - 1)
            .verifies(role.label, statement(challenge), signed.signature);
  }

  /**
   * Probes through one worker, with a new nonce. The future fails unless the answer is a proof.
   *
   * @param get asks that worker for a path
   */
  public CompletableFuture<Void> through(Function<String, CompletableFuture<Response>> get) {
    byte[] random = new byte[32];
    RANDOM.nextBytes(random);
    Hash nonce = Hash.of(random);
    return get.apply(PATH + nonce.hex()).thenAccept(answer -> check(nonce, answer));
  }

  private void check(Hash nonce, Response answer) {
    Require.that(answer.status() == 200, "the probe did not get through");
    Proof proof = Proof.decode(answer.body());
    Require.that(proof.nonces.contains(nonce), "the proof is of another probe");
    Hash challenge = challenge(proof.nonces);
    Require.that(
        isQuorum(Role.WORKER, challenge, proof.workers)
            && isQuorum(Role.SEQUENCER, challenge, proof.sequencers),
        "no quorum has signed the probe");
  }

  private boolean isQuorum(Role role, Hash challenge, List<Signed> all) {
    return all.size() == quorum
        && all.stream().map(Signed::replica).distinct().count() == quorum
        && all.stream().allMatch(one -> verifies(role, challenge, one));
  }

  private byte[] statement(Hash challenge) {
    return new ByteWriter().raw(election).raw(challenge.bytes()).bytes();
  }
}
