package org.quorate.protocol.paper;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Malformed;
import org.quorate.group.VerifyingKey;
import org.quorate.protocol.definition.AuthoritySigner;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.encoding.Sizes;

/**
 * One authority's word that a deputy may sign the paper counts. She needs the threshold of them.
 */
public record Appointment(int authority, VerifyingKey deputy, byte[] signature) {
  public static final int BYTES = Sizes.HEADER + 1 + VerifyingKey.BYTES + Sizes.SIGNATURE;

  public static Appointment sign(
      Manifest manifest, int authority, AuthoritySigner signer, VerifyingKey deputy) {
    byte[] signature =
        signer.signRepeatably(Label.APPOINTMENT, manifest.statement(deputy.encode()));
    return decode(manifest, new Appointment(authority, deputy, signature).encode());
  }

  /** Reads one, and checks that its authority signed it for this election. */
  public static Appointment decode(Manifest manifest, byte[] bytes) {
    return Format.APPOINTMENT.read(bytes, in -> read(manifest, in));
  }

  static Appointment read(Manifest manifest, ByteReader in) {
    if (manifest.definition().paperVersion() < 2) {
      throw new Malformed("this election's definition allows no deputy for a paper officer");
    }
    Appointment read =
        new Appointment(in.u8(), VerifyingKey.decode(in.bytes32()), FieldCodec.signature(in));
    manifest.parameters().checkAuthority(read.authority);
    if (!manifest
        .signingKey(read.authority)
        .verifies(
            Label.APPOINTMENT.text(), manifest.statement(read.deputy.encode()), read.signature)) {
      throw new Malformed(
          "authority " + read.authority + " has not signed this appointment for this election");
    }
    return read;
  }

  /** Who signs the counts: with no appointment the paper officer. They must be in order. */
  public static VerifyingKey signerUnder(Manifest manifest, List<Appointment> all) {
    if (all.isEmpty()) {
      return manifest.definition().paperVoting().orElseThrow().key();
    }
    List<Integer> authorities = all.stream().map(Appointment::authority).toList();
    int needed = manifest.definition().threshold();
    if (all.size() != needed
        || !authorities.equals(authorities.stream().distinct().sorted().toList())
        || all.stream().map(Appointment::deputy).distinct().count() > 1) {
      throw new Malformed(needed + " different authorities must appoint the same deputy");
    }
    return all.getFirst().deputy;
  }

  public byte[] encode() {
    return write(Format.APPOINTMENT.writer()).bytes();
  }

  ByteWriter write(ByteWriter out) {
    return out.u8(authority).raw(deputy.encode()).raw(signature);
  }
}
