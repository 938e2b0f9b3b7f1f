package org.quorate.protocol.line;

import java.util.List;
import java.util.stream.IntStream;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.group.Schnorr;
import org.quorate.protocol.definition.AuthoritySigner;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.encoding.Sizes;

/**
 * One authority's word on when a member arrived. It orders her in any sealer's line. It covers
 * nothing that she chose, so it is no receipt and dates nothing of hers.
 *
 * @param time milliseconds since 1970, by that authority's clock
 */
public record Ticket(int authority, long time, byte[] signature) {
  public static final int BYTES = 1 + Long.BYTES + Sizes.SIGNATURE;

  /** What one ticket says. */
  public record Arrival(int member, long time) {}

  public static Ticket issue(
      Manifest manifest, int authority, AuthoritySigner signer, int member, long time) {
    return issueAll(manifest, authority, signer, List.of(new Arrival(member, time))).getFirst();
  }

  /** As {@link #issue} for each, several times faster. */
  public static List<Ticket> issueAll(
      Manifest manifest, int authority, AuthoritySigner signer, List<Arrival> arrivals) {
    List<byte[]> signatures =
        signer.signAll(
            Label.TICKET,
            arrivals.stream().map(one -> statement(manifest, one.member, one.time)).toList());
    return IntStream.range(0, arrivals.size())
        .mapToObj(i -> new Ticket(authority, arrivals.get(i).time, signatures.get(i)))
        .toList();
  }

  public boolean isFor(Manifest manifest, int member) {
    return Schnorr.verifyAll(List.of(claim(manifest, member)))[0];
  }

  /** What {@link #isFor} checks, for a caller that checks many at once. */
  public Schnorr.Claim claim(Manifest manifest, int member) {
    return new Schnorr.Claim(
        manifest.signingKey(authority),
        Label.TICKET.text(),
        statement(manifest, member, time),
        signature);
  }

  public static Ticket read(Parameters parameters, ByteReader in) {
    return new Ticket(parameters.checkAuthority(in.u8()), in.u64(), FieldCodec.signature(in));
  }

  public ByteWriter write(ByteWriter out) {
    return out.u8(authority).u64(time).raw(signature);
  }

  private static byte[] statement(Manifest manifest, int member, long time) {
    return new ByteWriter().raw(manifest.id()).u32(member).u64(time).bytes();
  }
}
