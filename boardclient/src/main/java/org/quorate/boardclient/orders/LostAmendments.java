package org.quorate.boardclient.orders;

import static org.quorate.protocol.entries.Amendment.NONE;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.protocol.entries.Amendment;

/**
 * The amendments that a log lacks, and which of them it may be given again. It follows codes, and
 * not members' ids, since an id can change or pass to another person.
 */
public final class LostAmendments {
  /** What can be done about a {@link Chain}. */
  public enum Fate {
    /** The log can take it again. */
    DUE,
    /** It adds someone who may be the holder of a revoked code that has voted. */
    IN_DOUBT,
    /** It adds someone and revokes her, so the log is as good without it. */
    MOOT,
    /** The log can never take it: as a rule, the code that it begins from has voted. */
    OVERTAKEN
  }

  /** One person's lost amendments. Each revokes the code that the one before it activates. */
  public record Chain(List<Amendment> steps) {
    /** Her code on this log, or {@link Amendment#NONE}. */
    public int from() {
      return steps.getFirst().revoke();
    }

    /** The code that she was to have, or {@link Amendment#NONE}. */
    public int to() {
      return steps.getLast().activate();
    }

    public boolean adds() {
      return from() == NONE;
    }
  }

  private final CredentialStates log;
  private final List<Chain> chains;
  private final List<Chain> revokedVoters;

  /** {@code history} is in the order in which the amendments were made. */
  public LostAmendments(List<Amendment> history, CredentialStates log) {
    this.log = log;
    List<List<Amendment>> all = new ArrayList<>();
    Map<Integer, List<Amendment>> byLastCode = new HashMap<>();
    for (Amendment one : history) {
      if (isInEffect(one, log)) {
        continue;
      }
      List<Amendment> steps = byLastCode.remove(one.revoke());
      if (steps == null) {
        steps = new ArrayList<>();
        all.add(steps);
      }
      steps.add(one);
      if (one.activate() != NONE) {
        byLastCode.put(one.activate(), steps);
      }
    }
    chains = all.stream().map(List::copyOf).map(Chain::new).toList();
    revokedVoters =
        chains.stream()
            .filter(chain -> !chain.adds() && chain.to() == NONE && log.voted().get(chain.from()))
            .toList();
  }

  public static boolean isInEffect(Amendment one, CredentialStates log) {
    return (one.revoke() == NONE || log.revoked().get(one.revoke()))
        && (one.activate() == NONE || log.activated().get(one.activate()));
  }

  /** Whether no continuation of this log can take it. */
  static boolean isBarred(Amendment one, CredentialStates log) {
    int revoke = one.revoke();
    return (revoke != NONE && (log.voted().get(revoke) || log.revoked().get(revoke)))
        || (one.activate() != NONE && log.activated().get(one.activate()));
  }

  public List<Chain> chains() {
    return chains;
  }

  public List<Chain> with(Fate fate) {
    return chains.stream().filter(chain -> fate(chain) == fate).toList();
  }

  /** Those of members who were taken off the roll, and have voted. Any newcomer may be one. */
  public List<Chain> revokedVoters() {
    return revokedVoters;
  }

  public Fate fate(Chain chain) {
    if (chain.steps().stream().anyMatch(step -> isBarred(step, log))) {
      return Fate.OVERTAKEN;
    }
    if (chain.adds() && chain.to() == NONE) {
      return Fate.MOOT;
    }
    return chain.adds() && !revokedVoters.isEmpty() ? Fate.IN_DOUBT : Fate.DUE;
  }
}
