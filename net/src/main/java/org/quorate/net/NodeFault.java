package org.quorate.net;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;
import java.util.Objects;
import org.quorate.net.Health.State;

/**
 * One thing that is wrong with a process.
 *
 * @param kind what programs go by
 * @param cause one line for the operator. No program reads it
 */
public record NodeFault(Kind kind, String cause) {
  public NodeFault {
    Objects.requireNonNull(kind);
    cause = cause.replace('\n', ' ');
  }

  /** A kind whose state is {@code READY} is a warning, and leaves {@code /health} at 200. */
  public enum Kind {
    /** Its disk has less room than the rest of the election may need. */
    DISK_NEARLY_FULL(State.READY),
    DISK_SLOW(State.READY),
    /** Its key file is not the one that it started with. */
    KEY_FILE_CHANGED(State.READY),
    /** One of a counter's shards does not answer it, or runs another release or election. */
    SHARD_MISSING(State.READY),
    /** At a standing service, one of its votes has a fault. The others are served. */
    VOTE_IN_TROUBLE(State.READY),
    /**
     * The other authorities find it silent, though it hears them. It is only a warning, or a load
     * balancer that goes by its health would keep them from it for good.
     */
    UNHEARD(State.READY),
    /** It is warming up or catching up. */
    CATCHING_UP(State.STARTING),
    /** A board that has started as a whole waits for authorities to show their saved heads. */
    AWAITS_AUTHORITIES(State.STARTING),
    /** A worker serves, and may still lack ballots that its peers have stored. */
    INCOMPLETE(State.STARTING),
    JOINING(State.JOINING),
    /** Too few replicas hear it, answer it, or order its ballots. */
    CUT_OFF(State.CUT_OFF),
    /** A server reaches too few authorities to seal a ballot. It still gives masks. */
    FEW_AUTHORITIES(State.CUT_OFF),
    /**
     * An authority's probes do not get through the board. Its servers still seal ballots, which
     * members can post to the replicas themselves.
     */
    NO_BOARD(State.CUT_OFF),
    BAD_CERTIFICATE(State.BAD_CERTIFICATE),
    DAMAGED(State.DAMAGED),
    WRONG_ELECTION(State.WRONG_ELECTION),
    HALTED(State.HALTED);

    private final State state;

    Kind(State state) {
      this.state = state;
    }

    public State state() {
      return state;
    }

    @JsonValue
    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
