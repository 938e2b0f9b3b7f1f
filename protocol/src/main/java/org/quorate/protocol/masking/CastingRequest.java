package org.quorate.protocol.masking;

import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.encoding.Sizes;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.protocol.roll.MemberMessage;

/**
 * A voter's request to an authority, signed whole with her credential. It names its recipient, step
 * and session, so it is of no use anywhere else. Decoding does not authenticate it.
 *
 * @param session the session id E; for {@link Step#OPEN}, her stamp
 * @param body an order, a mask request, a commit or a response
 */
public record CastingRequest(
    Step step, int recipient, int member, byte[] session, byte[] body, byte[] signature) {

  /** The steps of casting. */
  public enum Step {
    OPEN(1),
    MASK(2),
    COMMIT(3),
    RESPOND(4),
    /** In place of the response, where the election has the device check. */
    TEST(5);

    private final int code;

    Step(int code) {
      this.code = code;
    }
  }

  /** Reads a request with no curve arithmetic, so that a server can shed it cheaply. */
  public static CastingRequest decode(Parameters parameters, byte[] bytes) {
    return Format.REQUEST.read(
        bytes,
        in -> {
          if (bytes.length > maxBytes(parameters)) {
            throw in.malformed("it is longer than " + maxBytes(parameters) + " bytes");
          }
          return new CastingRequest(
              step(in),
              parameters.checkAuthority(in.u8()),
              parameters.checkMember(in.u32()),
              in.bytes32(),
              in.raw(in.remaining() - Sizes.SIGNATURE),
              FieldCodec.signature(in));
        });
  }

  /** No request of any version is longer. */
  public static int maxBytes(Parameters parameters) {
    int frame = Sizes.HEADER + 2 + Integer.BYTES + Sizes.POINT + Sizes.SIGNATURE;
    // A commit and a response are each shorter than their ballot, but that ciphertexts take double.
    int ciphertexts = (1 + parameters.maxAbsent()) * parameters.lanes() * Sizes.POINT;
    return Math.max(
        parameters.maxBallotBytes() + ciphertexts, frame + OpenRequest.maxBytes(parameters));
  }

  public byte[] encode() {
    return write(step, recipient, member, session, body).raw(signature).bytes();
  }

  public static MemberMessage.Draft draft(
      MemberKey key, Step step, int recipient, byte[] session, byte[] body) {
    return new MemberMessage.Draft(
        key, write(step, recipient, key.member(), session, body).bytes());
  }

  private static ByteWriter write(
      Step step, int recipient, int member, byte[] session, byte[] body) {
    ByteWriter out = Format.REQUEST.writer().u8(step.code).u8(recipient).u32(member);
    return out.raw(session).raw(body);
  }

  private static Step step(ByteReader in) {
    int code = in.u8();
    for (Step step : Step.values()) {
      if (step.code == code) {
        return step;
      }
    }
    throw in.malformed("its step is unknown");
  }
}
