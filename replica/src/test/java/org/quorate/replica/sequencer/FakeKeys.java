package org.quorate.replica.sequencer;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.quorate.base.ByteWriter;
import org.quorate.consensus.Digest;
import org.quorate.consensus.Membership;
import org.quorate.consensus.ReplicaSignature;
import org.quorate.consensus.Signatures;
import org.quorate.tlog.TreeHead;

/** Signatures that cost nothing. They are safe because simulated liars sign only as themselves. */
record FakeKeys(int self) implements Signatures, Heads {
  private static byte[] signature(int replica, byte[] statement) {
    long mixed = 0;
    for (byte b : statement) {
      mixed = (mixed ^ (b & 0xff)) * 0x100000001b3L + 1;
    }
    return ByteBuffer.allocate(BYTES).putInt(replica).putLong(mixed).array();
  }

  static boolean holds(int replica, byte[] statement, byte[] signature) {
    return Arrays.equals(signature, signature(replica, statement));
  }

  static Certificate certify(BatchHeader header, int signers) {
    byte[] digest = header.digest().bytes();
    return new Certificate(
        header,
        IntStream.rangeClosed(1, signers)
            .mapToObj(r -> new Ack(r, true, signature(r, digest)))
            .toList());
  }

  static Ack ack(int replica, Digest batch, boolean verified) {
    byte[] statement = verified ? batch.bytes() : new ByteWriter().u8(1).raw(batch.bytes()).bytes();
    return new Ack(replica, verified, signature(replica, statement));
  }

  static boolean[] checkAcks(Digest batch, List<Ack> acks) {
    boolean[] valid = new boolean[acks.size()];
    for (int i = 0; i < valid.length; i++) {
      valid[i] = acks.get(i).equals(ack(acks.get(i).replica(), batch, acks.get(i).verified()));
    }
    return valid;
  }

  static boolean isValid(Membership members, Certificate certificate) {
    return certificate.hasEnoughAcks(members)
        && certificate.acks().stream()
            .allMatch(ack -> ack.equals(ack(ack.replica(), certificate.digest(), ack.verified())));
  }

  /** Returns the replica that a signature claims to be from. */
  static int signer(byte[] signature) {
    return ByteBuffer.wrap(signature).getInt();
  }

  @Override
  public byte[] sign(byte[] statement) {
    return signature(self, statement);
  }

  @Override
  public byte[] sign(TreeHead head) {
    return sign(statement(head));
  }

  @Override
  public boolean[] verify(byte[] statement, List<ReplicaSignature> signatures) {
    boolean[] valid = new boolean[signatures.size()];
    for (int i = 0; i < valid.length; i++) {
      valid[i] = holds(signatures.get(i).replica(), statement, signatures.get(i).signature());
    }
    return valid;
  }

  @Override
  public boolean verifies(TreeHead head, Map<Integer, byte[]> byReplica) {
    return byReplica.entrySet().stream()
        .allMatch(one -> holds(one.getKey(), statement(head), one.getValue()));
  }

  @Override
  public byte[] assemble(TreeHead head, List<byte[]> signatures) {
    return new ByteWriter().countedList(signatures, (signature, out) -> out.raw(signature)).bytes();
  }

  private static byte[] statement(TreeHead head) {
    return new ByteWriter().u64(head.size()).raw(head.root().bytes()).bytes();
  }
}
