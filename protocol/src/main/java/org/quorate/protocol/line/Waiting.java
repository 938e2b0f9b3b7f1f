package org.quorate.protocol.line;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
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
 * One authority's signed word that it is keeping members waiting. A sealer shows a member those of
 * t - 1 others, to prove that she would gain nothing by going elsewhere.
 *
 * @param time milliseconds since 1970, by that authority's clock
 */
public record Waiting(int authority, Kind kind, long time, byte[] signature) {
  public static final int BYTES = 2 + Long.BYTES + Sizes.SIGNATURE;

  /** The first byte of a beat that carries statements. No {@link Beat.Cause} has this number. */
  private static final int BEAT_TAG = 6;

  /** A beat has 255 bytes. */
  private static final int IN_A_BEAT = 3;

  /** The requests that it holds. */
  public enum Kind {
    OPENS,
    POSTS
  }

  private static final List<Kind> KINDS = List.of(Kind.values());

  public static Waiting issue(
      Manifest manifest, int authority, AuthoritySigner signer, Kind kind, long time) {
    return new Waiting(
        authority, kind, time, signer.sign(Label.WAITING, statement(manifest, kind, time)));
  }

  /** What must verify for this to be that authority's word. */
  public Schnorr.Claim claim(Manifest manifest) {
    return new Schnorr.Claim(
        manifest.signingKey(authority),
        Label.WAITING.text(),
        statement(manifest, kind, time),
        signature);
  }

  public static Waiting read(Parameters parameters, ByteReader in) {
    return new Waiting(
        parameters.checkAuthority(in.u8()), in.oneOf(KINDS), in.u64(), FieldCodec.signature(in));
  }

  public ByteWriter write(ByteWriter out) {
    return out.u8(authority).u8(KINDS.indexOf(kind)).u64(time).raw(signature);
  }

  /** The beats that carry these statements to a member. */
  public static List<byte[]> beats(List<Waiting> statements) {
    return statements.stream().gather(Gatherers.windowFixed(IN_A_BEAT)).map(Waiting::beat).toList();
  }

  /** The statements in a beat, unchecked. An ordinary {@link Beat} has none. */
  public static List<Waiting> inBeat(Parameters parameters, byte[] beat) {
    if (beat.length == 0 || beat[0] != BEAT_TAG) {
      return List.of();
    }
    return ByteReader.whole(
        "beat",
        beat,
        in -> {
          var _ = in.u8();
          List<Waiting> statements = new ArrayList<>();
          do {
            statements.add(read(parameters, in));
          } while (in.remaining() > 0);
          return statements;
        });
  }

  private static byte[] beat(List<Waiting> statements) {
    ByteWriter out = new ByteWriter().u8(BEAT_TAG);
    statements.forEach(statement -> statement.write(out));
    return out.bytes();
  }

  private static byte[] statement(Manifest manifest, Kind kind, long time) {
    return new ByteWriter().raw(manifest.id()).u8(KINDS.indexOf(kind)).u64(time).bytes();
  }
}
