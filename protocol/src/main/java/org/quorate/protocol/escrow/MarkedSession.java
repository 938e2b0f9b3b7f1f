package org.quorate.protocol.escrow;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.quorate.base.ByteWriter;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.masking.CastingRequest;
import org.quorate.protocol.masking.VoterSession;
import org.quorate.protocol.roll.MemberMessage;

/** A member's session that has had its commit reply, for the check of her device. */
public final class MarkedSession {
  private final Manifest manifest;
  private final VoterSession session;
  private final EscrowProver.Responded state;

  public MarkedSession(Manifest manifest, VoterSession session) {
    this.manifest = manifest;
    this.session = session;
    state = session.peek(EscrowProver.Responded.class);
  }

  public Point mark() {
    Commitment commit = state.commit();
    return DeviceMark.of(
        manifest, commit.name(), commit.slots(), state.reply().shares(), commit.choices().veil());
  }

  /** In place of her response. It ends her side of the session. */
  public byte[] testRequest() {
    session.end();
    MemberMessage.Draft draft =
        session.toSealer(state.commit().name(), CastingRequest.Step.TEST, new byte[0]);
    return MemberMessage.all(manifest, Label.REQUEST, List.of(draft)).getFirst();
  }

  /**
   * What opens the mark: the blinding, and then her answers, eight to a byte from the lowest bit.
   */
  public byte[] disclosure(byte[] testReply) {
    Commitment commit = state.commit();
    Scalar blinding =
        Format.TEST_REPLY
            .read(testReply, FieldCodec::scalar)
            .add(commit.offset().blinding())
            .add(DeviceMark.blinding(commit.roles(), commit::mask));
    int answers = commit.shape().layout().answers();
    BitSet bits = new BitSet();
    IntStream.range(0, answers).forEach(a -> bits.set(a, commit.bits()[a]));
    return new ByteWriter()
        .raw(blinding.encode())
        .raw(Arrays.copyOf(bits.toByteArray(), Math.ceilDiv(answers, Byte.SIZE)))
        .bytes();
  }
}
