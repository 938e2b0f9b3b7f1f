package org.quorate.protocol.escrow;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.quorate.group.Scalar;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.encoding.Sizes;
import org.quorate.protocol.masking.BitWitness;
import org.quorate.protocol.masking.VoterChallenge;

/**
 * What a voter draws at her commit, in this order. With the session's messages, it reveals her
 * answers.
 *
 * @param ephemeral u~_l for each lane; none if no slot is in escrow
 * @param o o~_l, likewise
 */
public record EscrowChoices(
    List<Scalar> a,
    Scalar xi,
    Scalar eta,
    Scalar zeta,
    Scalar c,
    List<Scalar> ephemeral,
    List<Scalar> o,
    byte[] salt,
    Veil veil) {
  /** The same generator state gives the same choices, so a session can be run again. */
  public static EscrowChoices draw(BallotShape shape, boolean escrow, RandomGenerator random) {
    int lanes = escrow ? shape.lanes() : 0;
    return new EscrowChoices(
        shape.layout().complete(scalars(shape.layout().sent(), random), Scalar.ZERO),
        Scalar.random(random),
        Scalar.random(random),
        Scalar.random(random),
        Scalar.random(random),
        scalars(lanes, random),
        scalars(lanes, random),
        bytes(random),
        new Veil(bytes(random)));
  }

  BitWitness witness(boolean[] bits) {
    return new BitWitness(bits, a, xi, eta);
  }

  VoterChallenge challenge() {
    return new VoterChallenge(c, salt);
  }

  private static List<Scalar> scalars(int count, RandomGenerator random) {
    return Stream.generate(() -> Scalar.random(random)).limit(count).toList();
  }

  private static byte[] bytes(RandomGenerator random) {
    byte[] bytes = new byte[Sizes.HASH];
    random.nextBytes(bytes);
    return bytes;
  }
}
