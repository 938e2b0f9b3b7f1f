package org.quorate.replica.sequencer;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Require;
import org.quorate.consensus.Digest;
import org.quorate.consensus.Membership;

/**
 * A batch header with acks. If {@link Committee#verifies} it, the entries are valid and more than f
 * honest replicas have stored them.
 */
public record Certificate(BatchHeader header, List<Ack> acks) {
  public Certificate {
    Require.that(acks.size() <= Membership.MAX_SIZE, "there are more acks than replicas");
    acks = List.copyOf(acks);
  }

  public Digest digest() {
    return header.digest();
  }

  public List<Integer> signers() {
    return acks.stream().map(Ack::replica).toList();
  }

  /** Whether a quorum has acked, and more than f have verified: so an honest replica has. */
  public boolean hasEnoughAcks(Membership members) {
    return members.isQuorum(signers())
        && acks.stream().filter(Ack::verified).count() > members.faults();
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter();
    write(out);
    return out.bytes();
  }

  /** Decodes untrusted bytes, or throws {@link IllegalArgumentException}. Checks no signature. */
  public static Certificate decode(byte[] bytes) {
    return ByteReader.whole(bytes, Certificate::read);
  }

  int encodedBytes() {
    return header.encodedBytes() + 4 + acks.size() * Ack.BYTES;
  }

  void write(ByteWriter out) {
    header.write(out);
    out.countedList(acks, Ack::write);
  }

  static Certificate read(ByteReader in) {
    return new Certificate(BatchHeader.read(in), in.countedList(Membership.MAX_SIZE, Ack::read));
  }
}
