package org.quorate.protocol.masking;

import java.security.MessageDigest;
import java.util.Arrays;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.group.Scalar;
import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.batch.Refusal;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Hashes;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.encoding.Sizes;

/**
 * The voter's own challenge to the sealer. She commits to it before the sealer's proof begins, so
 * that proof convinces nobody else.
 *
 * @param salt hides c in its hash
 */
public record VoterChallenge(Scalar c, byte[] salt) {
  public static VoterChallenge read(ByteReader in) {
    return new VoterChallenge(FieldCodec.scalar(in), in.bytes32());
  }

  public ByteWriter write(ByteWriter out) {
    return out.raw(c.encode()).raw(salt);
  }

  /** What her commit holds. */
  public byte[] hash(Manifest manifest, SessionName name) {
    ByteWriter input = name.write(Label.VOTER_CHALLENGE.begin().raw(manifest.id()));
    return Arrays.copyOf(Hashes.hash(write(input)), Sizes.HASH);
  }

  /** Refuses a response whose challenge is not the one in the commit. */
  public void requireHash(Manifest manifest, SessionName name, byte[] committed) {
    if (!MessageDigest.isEqual(hash(manifest, name), committed)) {
      throw Refusal.INVALID.because("the response does not open the voter's challenge");
    }
  }
}
