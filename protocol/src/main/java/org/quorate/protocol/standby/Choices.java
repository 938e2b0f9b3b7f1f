package org.quorate.protocol.standby;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.quorate.group.Scalar;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.Sharing;
import org.quorate.protocol.masking.BitWitness;
import org.quorate.protocol.masking.VoterChallenge;

/**
 * All of a voter's random choices in one session, other than signature nonces. She draws them at
 * her commit, and they reveal her answers to anyone who has the session's messages.
 *
 * @param coefficients coefficients 1 to t - 1 of her sharing
 * @param c her challenge to the sealer
 * @param salt hides c in its hash
 */
public record Choices(
    List<Scalar> coefficients,
    List<Scalar> a,
    Scalar tau,
    Scalar xi,
    Scalar eta,
    Scalar zeta,
    Scalar c,
    Scalar salt) {

  /** The same generator state gives the same choices, so a session can be run again. */
  public static Choices draw(Parameters parameters, RandomGenerator random) {
    return new Choices(
        scalars(Sharing.coefficients(parameters), random),
        parameters.layout().complete(scalars(parameters.layout().sent(), random), Scalar.ZERO),
        Scalar.random(random),
        Scalar.random(random),
        Scalar.random(random),
        Scalar.random(random),
        Scalar.random(random),
        Scalar.random(random));
  }

  private static List<Scalar> scalars(int count, RandomGenerator random) {
    return Stream.generate(() -> Scalar.random(random)).limit(count).toList();
  }

  BitWitness witness(boolean[] bits) {
    return new BitWitness(bits, a, xi, eta);
  }

  VoterChallenge challenge() {
    return new VoterChallenge(c, salt.encode());
  }
}
