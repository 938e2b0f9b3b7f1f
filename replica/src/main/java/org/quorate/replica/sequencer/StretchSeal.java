package org.quorate.replica.sequencer;

import java.util.List;
import java.util.stream.IntStream;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.consensus.Digest;
import org.quorate.consensus.Membership;
import org.quorate.consensus.ReplicaSignature;
import org.quorate.consensus.Signatures;

/**
 * The signatures of f + 1 replicas on the digests of the log's first stretches. One of them is
 * honest, so whoever holds the seal can prove those stretches alone.
 *
 * @param count how many stretches it covers
 */
public record StretchSeal(int count, List<ReplicaSignature> signatures) {
  boolean proves(List<Digest> digests, Membership members, Signatures checker) {
    long signers =
        signatures.stream()
            .map(ReplicaSignature::replica)
            .filter(members::contains)
            .distinct()
            .count();
    if (digests.size() != count || signers != signatures.size() || signers <= members.faults()) {
      return false;
    }
    SealStatements statements = new SealStatements();
    digests.forEach(statements::add);
    boolean[] valid = checker.verify(statements.of(count), signatures);
    return IntStream.range(0, valid.length).allMatch(i -> valid[i]);
  }

  public byte[] encode() {
    return new ByteWriter()
        .u32(count)
        .countedList(signatures, (one, to) -> to.u8(one.replica()).raw(one.signature()))
        .bytes();
  }

  /** Decodes untrusted bytes, or throws {@link IllegalArgumentException}. */
  public static StretchSeal decode(byte[] bytes) {
    return ByteReader.whole(
        bytes,
        in ->
            new StretchSeal(
                in.u32(),
                in.countedList(
                    Membership.MAX_SIZE,
                    from -> new ReplicaSignature(from.u8(), from.raw(Signatures.BYTES)))));
  }
}
