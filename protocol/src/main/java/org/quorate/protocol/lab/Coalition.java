package org.quorate.protocol.lab;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.group.Sums;
import org.quorate.protocol.AuthoritySecrets;
import org.quorate.protocol.Ballot;
import org.quorate.protocol.Challenge;
import org.quorate.protocol.Generators;
import org.quorate.protocol.Manifest;
import org.quorate.protocol.Parameters;
import org.quorate.protocol.PrivateSums;
import org.quorate.protocol.PublicSums;
import org.quorate.protocol.Sharing;
import org.quorate.protocol.Slot;
import org.quorate.protocol.VerifiedBallot;
import org.quorate.tlog.Hash;

/**
 * What some authorities, pooling all their secrets, can tell about one ballot on the board. With
 * fewer than t shares, any answers have an explanation that fits all they know. With t, only the
 * true ones do.
 */
public final class Coalition {
  /**
   * A way in which the ballot could have been made.
   *
   * <p>A blinding factor that the coalition does not hold appears as its multiple of H. Every point
   * is such a multiple, so the factor exists, but to compute it is to break the commitment.
   *
   * @param digits the answers, and the further bits of the proof
   * @param shares the unmasked shares, by authority and then by lane
   * @param blindings for each authority, r_j H
   * @param a the proof's nonce for each answer
   */
  public record Explanation(
      List<Scalar> digits, List<Scalar> shares, List<Point> blindings, List<Scalar> a) {}

  private final Parameters parameters;
  private final Sharing sharing;
  private final Generators bases;
  private final VerifiedBallot verified;
  private final Ballot ballot;
  private final Challenge challenge;

  /** The coalition's own masks, and those of clear slots. */
  private final SortedMap<Integer, List<Scalar>> known = new TreeMap<>();

  public Coalition(
      Manifest manifest, Map<Integer, AuthoritySecrets> secrets, VerifiedBallot verified) {
    parameters = manifest.parameters();
    sharing = manifest.sharing();
    bases = manifest.generators();
    this.verified = verified;
    ballot = verified.ballot();
    challenge = Challenge.of(manifest, ballot);
    PublicSums alone = new PublicSums(parameters);
    alone.add(List.of(verified));
    secrets.forEach(
        (j, own) -> {
          PrivateSums sums = new PrivateSums(manifest, j, own);
          sums.add(List.of(verified));
          known.put(j, sums.open(alone, 0, new byte[Hash.SIZE]).masks());
        });
    for (int j = 1; j <= parameters.authorities(); j++) {
      if (ballot.slots().get(j - 1).kind() == Slot.Kind.CLEAR) {
        known.put(j, Collections.nCopies(parameters.lanes(), Scalar.ZERO));
      }
    }
  }

  /** The authorities whose shares they hold: their own, and those in clear slots. */
  public List<Integer> sharesHeld() {
    return List.copyOf(known.keySet());
  }

  /** Returns the answers, if they hold t shares. */
  public Optional<boolean[]> read() {
    if (known.size() < parameters.threshold()) {
      return Optional.empty();
    }
    List<Long> digits = sharing.unpack(sharing.at(0, heldShares(parameters.threshold())));
    boolean[] answers = new boolean[digits.size()];
    for (int q = 0; q < answers.length; q++) {
      answers[q] = digits.get(q) == 1;
    }
    return Optional.of(answers);
  }

  /**
   * Returns how the answers in another ballot of the same member differ from this one's: 1 where no
   * became yes, -1 where yes became no, and otherwise 0. It works if the masks that they hold and
   * the masks that repeat in both ballots make t.
   */
  public Optional<List<Integer>> changesIn(Coalition other) {
    Map<Integer, List<Scalar>> differences = new TreeMap<>();
    List<Scalar> posted = Sharing.minus(other.ballot.shares(), ballot.shares());
    for (int j = 1;
        j <= parameters.authorities() && differences.size() < parameters.threshold();
        j++) {
      List<Scalar> before = known.get(j);
      List<Scalar> after = other.known.get(j);
      if (before != null && after != null) {
        differences.put(j, Sharing.minus(sharing.of(j, posted), Sharing.minus(after, before)));
      } else if (isStandby(j) && other.isStandby(j)) {
        differences.put(j, sharing.of(j, posted));
      }
    }
    return differences.size() < parameters.threshold()
        ? Optional.empty()
        : smallDigits(sharing.at(0, differences));
  }

  /** Returns the digits of some lanes, if each is -1, 0 or 1. Noise never passes for that. */
  private Optional<List<Integer>> smallDigits(List<Scalar> lanes) {
    List<Scalar> ones = sharing.pack(Collections.nCopies(parameters.answers(), Scalar.ONE));
    List<Scalar> raised = Sharing.plus(lanes, ones);
    List<Long> digits = sharing.unpack(raised);
    boolean fits = sharing.pack(digits.stream().map(Scalar::of).toList()).equals(raised);
    return fits && digits.stream().allMatch(digit -> digit <= 2)
        ? Optional.of(digits.stream().map(digit -> digit.intValue() - 1).toList())
        : Optional.empty();
  }

  private boolean isStandby(int authority) {
    return ballot.slots().get(authority - 1).kind() == Slot.Kind.STANDBY;
  }

  /** Builds the best explanation for these bits. {@link #objection} says whether it fits. */
  public Explanation explain(List<Scalar> digits) {
    Map<Integer, List<Scalar>> points = heldShares(parameters.threshold() - 1);
    for (int j = 1; points.size() < parameters.threshold() - 1; j++) {
      points.putIfAbsent(j, sharing.pack(digits.stream().map(_ -> Scalar.random()).toList()));
    }
    points.put(0, sharing.pack(digits));
    List<Scalar> shares = sharing.through(points);
    List<Point> blindings = new ArrayList<>();
    for (int j = 1; j <= parameters.authorities(); j++) {
      blindings.add(verified.commitment(j).subtract(unblinded(maskUnder(shares, j))));
    }
    List<Scalar> a = Sharing.minus(allF(), times(challenge.e(), digits));
    return new Explanation(digits, shares, blindings, a);
  }

  /** Returns what an explanation contradicts, in the ballot or in the coalition's secrets. */
  public Optional<String> objection(Explanation explanation) {
    Map<Integer, List<Scalar>> points = new TreeMap<>(Map.of(0, sharing.pack(explanation.digits)));
    for (int j = 1; j < parameters.threshold(); j++) {
      points.put(j, sharing.of(j, explanation.shares));
    }
    if (!sharing.through(points).equals(explanation.shares)) {
      return Optional.of("the shares are not a sharing of the answers");
    }
    for (int j = 1; j <= parameters.authorities(); j++) {
      List<Scalar> mask = maskUnder(explanation.shares, j);
      if (!unblinded(mask).add(explanation.blindings.get(j - 1)).equals(verified.commitment(j))) {
        return Optional.of("slot " + j + " does not commit to that mask");
      }
      List<Scalar> held = known.get(j);
      if (held != null && !held.equals(mask)) {
        return Optional.of("authority " + j + " holds another share");
      }
    }
    return proofFits(explanation)
        ? Optional.empty()
        : Optional.of("the proof cannot have been made from these answers");
  }

  /** Whether f, z1 and z2 are what a prover with these values would have answered. */
  private boolean proofFits(Explanation explanation) {
    List<Scalar> v = explanation.digits;
    List<Scalar> a = explanation.a;
    Scalar e = challenge.e();
    List<Scalar> cross = new ArrayList<>();
    for (int q = 0; q < v.size(); q++) {
      cross.add(a.get(q).multiply(Scalar.ONE.subtract(v.get(q)).subtract(v.get(q))));
    }
    List<Scalar> minusSquares = a.stream().map(x -> x.square().negate()).toList();
    Point xi = Point.decode(ballot.first().x()).subtract(sum(s -> bases.digits(s, v, cross)));
    Point eta =
        Point.decode(ballot.first().y()).subtract(sum(s -> bases.digits(s, a, minusSquares)));
    Point z2 = Point.decode(ballot.first().z()).subtract(unblinded(sharing.pack(a)));
    for (int j = 0; j < parameters.authorities(); j++) {
      z2 =
          z2.subtract(
              explanation.blindings.get(j).multiply(e.multiply(challenge.weights().get(j))));
    }
    return Sharing.plus(times(e, v), a).equals(allF())
        && xi.multiply(e).add(eta).equals(sum(s -> bases.blind(s, ballot.responses().z1())))
        && z2.equals(sum(s -> bases.blind(s, ballot.responses().z2())));
  }

  private List<Scalar> allF() {
    return ballot.responses().allF(parameters, challenge.e());
  }

  private Map<Integer, List<Scalar>> heldShares(int most) {
    Map<Integer, List<Scalar>> shares = new TreeMap<>();
    known.forEach(
        (j, mask) -> {
          if (shares.size() < most) {
            shares.put(j, Sharing.minus(sharing.of(j, ballot.shares()), mask));
          }
        });
    return shares;
  }

  private List<Scalar> maskUnder(List<Scalar> shares, int authority) {
    return sharing.of(authority, Sharing.minus(ballot.shares(), shares));
  }

  private Point unblinded(List<Scalar> m) {
    return sum(s -> bases.com(s, m, Scalar.ZERO));
  }

  private static Point sum(Consumer<Sums.Sum> terms) {
    Sums sums = new Sums();
    terms.accept(sums.next());
    return sums.evaluate()[0];
  }

  private static List<Scalar> times(Scalar factor, List<Scalar> scalars) {
    return scalars.stream().map(factor::multiply).toList();
  }
}
