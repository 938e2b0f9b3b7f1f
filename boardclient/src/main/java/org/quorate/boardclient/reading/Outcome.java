package org.quorate.boardclient.reading;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.QuestionCount;
import org.quorate.protocol.definition.Term;
import org.quorate.protocol.definition.Turnout;
import org.quorate.protocol.tally.GroupCount;
import org.quorate.protocol.tally.Hint;
import org.quorate.protocol.tally.Tally;
import org.quorate.tlog.Hash;

/**
 * Where the count stands, as a function of a log prefix.
 *
 * @param yes the weighted count of each answer; null unless the state is final
 * @param used the authorities whose openings give the result
 * @param excluded the authorities that signed a wrong opening
 * @param waitingFor the authorities that have not opened, while there is no result
 * @param closeSize the log's size just after the close entry; null while open
 * @param closeRoot the root at that size in hex; null while open
 * @param proceedings the deadline, the amendments and how voting ended; null if no log was read
 * @param groups the counts of each group of sections; null unless the state is final and the
 *     definition lists sections
 */
public record Outcome(
    State state,
    long ballots,
    @Nullable List<Long> yes,
    List<Integer> used,
    List<Exclusion> excluded,
    List<Integer> waitingFor,
    @Nullable Long closeSize,
    @Nullable String closeRoot,
    @Nullable Proceedings proceedings,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<GroupCount> groups) {

  /** Room for all but the groups. */
  private static final int FIXED_BYTES = 256 << 10;

  /** The most that one count takes in JSON. */
  private static final int COUNT_BYTES = 20;

  /** The three stages of a count. */
  public enum State {
    /** The log has no close entry. */
    @JsonProperty("open")
    OPEN,
    /** Closed, with too few right openings. */
    @JsonProperty("waiting")
    WAITING,
    /** The result stands, and no later entry changes it. */
    @JsonProperty("final")
    FINAL
  }

  /** An authority, and the log positions of the signed openings that convict it. */
  public record Exclusion(int authority, List<Long> positions) {
    public Exclusion {
      positions = List.copyOf(positions);
    }
  }

  public Outcome {
    yes = yes == null ? null : List.copyOf(yes);
    used = List.copyOf(used);
    excluded = List.copyOf(excluded);
    waitingFor = List.copyOf(waitingFor);
    groups = groups == null ? null : List.copyOf(groups);
  }

  /** In an election that lists no sections. */
  public Outcome(
      State state,
      long ballots,
      @Nullable List<Long> yes,
      List<Integer> used,
      List<Exclusion> excluded,
      List<Integer> waitingFor,
      @Nullable Long closeSize,
      @Nullable String closeRoot,
      @Nullable Proceedings proceedings) {
    this(state, ballots, yes, used, excluded, waitingFor, closeSize, closeRoot, proceedings, null);
  }

  /** The outcome of a closed log, given the size and root just after its close entry. */
  public static Outcome of(Definition definition, Tally tally, long closeSize, byte[] closeRoot) {
    return new Outcome(
        tally.yes() == null ? State.WAITING : State.FINAL,
        tally.ballots(),
        tally.yes(),
        tally.used(),
        tally.excluded().stream()
            .map(wrong -> new Exclusion(wrong.authority(), List.of(wrong.position())))
            .toList(),
        tally.waitingFor(),
        closeSize,
        Hash.of(closeRoot).hex(),
        null,
        definition.terms().get(Term.SECTIONS).isPresent() ? tally.groups() : null);
  }

  /** How much of an outcome's JSON a reader takes. */
  public static int maxBytes(Parameters parameters) {
    long counts = parameters.answers() + parameters.sections().papers().size() + 5L;
    return (int) Math.min(FIXED_BYTES + parameters.shapes().size() * counts * COUNT_BYTES, 1 << 28);
  }

  /** The outcome of a log with no close entry. */
  public static Outcome open(long ballots) {
    return new Outcome(
        State.OPEN, ballots, null, List.of(), List.of(), List.of(), null, null, null);
  }

  public Outcome with(Proceedings known) {
    return new Outcome(
        state, ballots, yes, used, excluded, waitingFor, closeSize, closeRoot, known, groups);
  }

  /** Each question's votes and what they decide; none until there is a result. */
  public List<QuestionCount> questions(Definition definition) {
    if (yes == null) {
      return List.of();
    }
    Turnout turnout =
        groups == null ? Turnout.unweighted(ballots) : GroupCount.totalTurnout(groups);
    return QuestionCount.all(definition, turnout, yes);
  }

  /** Each group's count of each answer, as a {@link Hint} gives them. */
  public List<List<Long>> claimedCounts() {
    if (groups != null) {
      return groups.stream().map(GroupCount::yes).toList();
    }
    return yes == null ? List.of() : List.of(yes);
  }
}
