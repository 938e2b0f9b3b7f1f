package org.quorate.replica.sequencer;

import java.util.List;
import org.quorate.consensus.Decoder;
import org.quorate.consensus.Digest;
import org.quorate.consensus.Encoder;
import org.quorate.consensus.Membership;

/**
 * A batch header with acks. If {@link Committee#verifies} it, the entries are valid and more than f
 * honest replicas have stored them.
 */
public record Certificate(BatchHeader header, List<Ack> acks) {
  public Certificate {
    Decoder.require(acks.size() <= Membership.MAX_SIZE, "there are more acks than replicas");
    acks = List.copyOf(acks);
  }

  public Digest digest() {
    return header.digest();
  }

  public List<Integer> signers() {
    return acks.stream().map(Ack::replica).toList();
  }

  /** Whether a quorum has acked, and more than f have verified: so an honest replica has. */
  boolean hasEnoughAcks(Membership members) {
    return members.isQuorum(signers())
        && acks.stream().filter(Ack::verified).count() > members.faults();
  }

  public byte[] encode() {
    Encoder out = new Encoder();
    write(out);
    return out.toBytes();
  }

  /** Decodes untrusted bytes, or throws {@link IllegalArgumentException}. Checks no signature. */
  public static Certificate decode(byte[] bytes) {
    return Decoder.whole(bytes, Certificate::read);
  }

  int encodedBytes() {
    return header.encodedBytes() + 4 + acks.size() * Ack.BYTES;
  }

  void write(Encoder out) {
    header.write(out);
    out.list(acks, Ack::write);
  }

  static Certificate read(Decoder in) {
    return new Certificate(BatchHeader.read(in), in.list(Membership.MAX_SIZE, Ack::read));
  }
}
