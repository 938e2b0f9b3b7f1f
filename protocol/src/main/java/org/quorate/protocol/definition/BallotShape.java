package org.quorate.protocol.definition;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.group.Scalar;

/**
 * What the ballots of one section hold: the questions of its papers, their bits, and their lanes.
 * Within a ballot, all of these count from 0. Sections with the same papers share one instance.
 */
public final class BallotShape {
  private final Parameters parameters;
  private final List<Integer> questions;
  private final BallotLayout layout;
  private final List<Lane> lanes;

  // Both are immutable, so two threads that race to make one do no harm.
  private @Nullable Generators generators;
  private @Nullable Sharing sharing;

  BallotShape(
      Parameters parameters, List<Integer> questions, BallotLayout layout, List<Lane> lanes) {
    this.parameters = parameters;
    this.questions = List.copyOf(questions);
    this.layout = layout;
    this.lanes = List.copyOf(lanes);
  }

  public Parameters parameters() {
    return parameters;
  }

  /** The place of each of its questions among all the election's. */
  public List<Integer> questions() {
    return questions;
  }

  /** Its questions as bits. */
  public BallotLayout layout() {
    return layout;
  }

  /** L. */
  public int lanes() {
    return lanes.size();
  }

  /** Its own lanes in order, each with its number in the election. */
  public List<Lane> ownLanes() {
    return lanes;
  }

  /** pack(x): one scalar per answer becomes one per lane. Later bits are left out. */
  public List<Scalar> pack(List<Scalar> digits) {
    Scalar base = Scalar.powerOfTwo(parameters.digitBits());
    List<Scalar> packed = new ArrayList<>(lanes.size());
    int from = 0;
    for (Lane lane : lanes) {
      int q = from + lane.answers() - 1;
      Scalar value = digits.get(q);
      while (--q >= from) {
        value = value.multiplyAdd(base, digits.get(q));
      }
      packed.add(value);
      from += lane.answers();
    }
    return packed;
  }

  /** The bases of its commitments: its own lanes' G, and a K and a U for each of its bits. */
  public Generators generators() {
    Generators known = generators;
    if (known == null) {
      known = new Generators(this);
      generators = known;
    }
    return known;
  }

  /** Shamir sharing of lists of L scalars. */
  public Sharing sharing() {
    Sharing known = sharing;
    if (known == null) {
      known = new Sharing(this);
      sharing = known;
    }
    return known;
  }
}
