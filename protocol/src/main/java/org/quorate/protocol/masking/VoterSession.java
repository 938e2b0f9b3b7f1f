package org.quorate.protocol.masking;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.protocol.ballot.Challenge;
import org.quorate.protocol.ballot.FirstMove;
import org.quorate.protocol.ballot.Pads;
import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.batch.Refusal;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.roll.MemberKey;

/**
 * One attempt to make a ballot, driven by {@link Voter}. Each step takes its state out atomically,
 * so she never answers two challenges to one commit, which would reveal her vote. When the attempt
 * ends, either way, it drops all that it held.
 */
public final class VoterSession {
  /** A slot with what only she knows of it: the mask or pads, and the residue R_j. */
  record Filled(Slot slot, List<Mask> pads, List<Point> commitments, Point residue) {}

  /** Where the attempt stands. */
  sealed interface State {}

  /** She has sent nothing. */
  record Begun() implements State {}

  /** She has asked to open. */
  record AskedToOpen() implements State {}

  /** She is filling her slots. */
  record Gathering(SessionName name, List<Point> blinders) implements State {}

  /**
   * She has sent her commit.
   *
   * @param x where the standby slots take their {@link Pads}
   * @param shares y~
   */
  record Committed(
      SessionName name,
      List<Filled> slots,
      Scalar x,
      List<Scalar> bits,
      Choices choices,
      List<Scalar> shares)
      implements State {
    List<Slot> publicSlots() {
      return slots.stream().map(Filled::slot).toList();
    }

    /** The residues of the fresh slots, in order. */
    List<byte[]> residues() {
      return slots.stream().filter(f -> f.slot.isFresh()).map(f -> f.residue.encode()).toList();
    }
  }

  /**
   * She has sent her response.
   *
   * @param points T, X, Y, Z and N
   */
  record Responded(Committed commit, FirstMove first, List<Point> points, Challenge challenge)
      implements State {}

  private final Parameters parameters;
  private final MemberKey key;
  private final int sealer;
  private final RandomGenerator random;
  private final SortedMap<Integer, Filled> slots = new TreeMap<>();
  private final Set<Integer> wanted = new TreeSet<>();

  /** Null while a step runs, and once the attempt has ended. */
  private @Nullable State state = new Begun();

  VoterSession(Parameters parameters, MemberKey key, int sealer, RandomGenerator random) {
    this.parameters = parameters;
    this.key = key;
    this.sealer = parameters.checkAuthority(sealer);
    this.random = random;
  }

  public int member() {
    return key.member();
  }

  public int sealer() {
    return sealer;
  }

  /** The authorities that have no slot yet, in order. */
  public synchronized List<Integer> missing() {
    List<Integer> missing = new ArrayList<>();
    for (int j = 1; j <= parameters.authorities(); j++) {
      if (!slots.containsKey(j)) {
        missing.add(j);
      }
    }
    return missing;
  }

  /**
   * Names the authorities that she herself saw fail, in place of any named before. Only these can
   * get a standby or clear slot, whatever a replica sends.
   *
   * @throws IllegalArgumentException if there are more than {@link Parameters#maxStandby}
   */
  public synchronized void wantStandby(Set<Integer> authorities) {
    authorities.forEach(parameters::checkAuthority);
    Parameters.within(
        authorities.size(), 0, parameters.maxStandby(), "the number of standby slots");
    wanted.clear();
    wanted.addAll(authorities);
  }

  /** Abandons the attempt. */
  public synchronized void end() {
    state = null;
    slots.clear();
  }

  MemberKey key() {
    return key;
  }

  RandomGenerator random() {
    return random;
  }

  synchronized List<Integer> wanted() {
    return List.copyOf(wanted);
  }

  /** Returns the state and leaves it, for steps that may be repeated. */
  synchronized <S extends State> S peek(Class<S> expected) {
    if (state == null || !expected.isInstance(state)) {
      throw Refusal.WRONG_STEP.because("the session is not at this step");
    }
    return expected.cast(state);
  }

  /** Takes the state out, so that no second call can have it. */
  synchronized <S extends State> S take(Class<S> expected) {
    S taken = peek(expected);
    state = null;
    return taken;
  }

  synchronized void advance(State next) {
    state = next;
  }

  /** Fills a slot, unless it is filled or her commit is made: the first slot stands. */
  synchronized void fill(int authority, Filled filled) {
    if (state instanceof Gathering) {
      slots.putIfAbsent(authority, filled);
    }
  }

  /** Takes the slots out for the commit, if they are complete and enough are fresh. */
  synchronized List<Filled> takeSlots() {
    var _ = peek(Gathering.class);
    if (slots.size() < parameters.authorities()) {
      throw Refusal.WRONG_STEP.because("there is no slot yet for authorities " + missing());
    }
    List<Filled> all = List.copyOf(slots.values());
    if (all.stream().filter(f -> !f.slot.isFresh()).count() > parameters.maxStandby()) {
      throw Refusal.WRONG_STEP.because("too few slots are fresh");
    }
    state = null;
    return all;
  }
}
