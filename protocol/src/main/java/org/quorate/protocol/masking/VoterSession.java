package org.quorate.protocol.masking;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.quorate.group.Point;
import org.quorate.protocol.ballot.FreshSlot;
import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.batch.Refusal;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.protocol.roll.MemberMessage;

/**
 * One attempt to make a ballot, driven by {@link Voter}. Each step takes its state out atomically,
 * so she never answers two challenges to one commit, which would reveal her vote. When the attempt
 * ends, either way, it drops all that it held.
 */
public final class VoterSession {
  /** A slot, with what only she knows of it. */
  public interface Filled {
    Slot slot();
  }

  /** A fresh slot, with her part of its mask, and C_j. */
  public record Fresh(FreshSlot slot, Mask mask, Point commitment) implements Filled {}

  /** Where the attempt stands. Each version defines the states from her commit on. */
  public interface State {}

  /** She has sent nothing. */
  record Begun() implements State {}

  /** She has asked to open. */
  record AskedToOpen() implements State {}

  /** She is filling her slots. */
  public record Gathering(SessionName name, List<Point> blinders, List<byte[]> seedHashes)
      implements State {}

  private final Parameters parameters;
  private final MemberKey key;
  private final int sealer;
  private final RandomGenerator random;
  private final SortedMap<Integer, Filled> slots = new TreeMap<>();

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

  /** Abandons the attempt. */
  public synchronized void end() {
    state = null;
    slots.clear();
  }

  public MemberKey key() {
    return key;
  }

  public RandomGenerator random() {
    return random;
  }

  /** Returns the state and leaves it, for steps that may be repeated. */
  public synchronized <S extends State> S peek(Class<S> expected) {
    if (state == null || !expected.isInstance(state)) {
      throw Refusal.WRONG_STEP.because("the session is not at this step");
    }
    return expected.cast(state);
  }

  /** Takes the state out, so that no second call can have it. */
  public synchronized <S extends State> S take(Class<S> expected) {
    S taken = peek(expected);
    state = null;
    return taken;
  }

  public synchronized void advance(State next) {
    state = next;
  }

  /** Fills a slot, unless it is filled or her commit is made: the first slot stands. */
  public synchronized void fill(int authority, Filled filled) {
    if (state instanceof Gathering) {
      slots.putIfAbsent(authority, filled);
    }
  }

  /**
   * Takes the filled slots out for the commit, by authority, so that no mask serves two.
   *
   * @param mayLack how many slots may be missing
   */
  public synchronized SortedMap<Integer, Filled> takeSlots(int mayLack) {
    var _ = peek(Gathering.class);
    if (missing().size() > mayLack) {
      throw Refusal.WRONG_STEP.because("there is no slot yet for authorities " + missing());
    }
    long fresh = slots.values().stream().filter(Fresh.class::isInstance).count();
    if (parameters.authorities() - fresh > parameters.maxAbsent()) {
      throw Refusal.WRONG_STEP.because("too few slots are fresh");
    }
    state = null;
    return new TreeMap<>(slots);
  }

  /** A request in this session, for her to sign. */
  public MemberMessage.Draft toSealer(SessionName name, CastingRequest.Step step, byte[] body) {
    return CastingRequest.draft(key, step, sealer, name.id(), body);
  }
}
