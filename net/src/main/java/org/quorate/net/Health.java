package org.quorate.net;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * Whether a process can do its job now, and if not, why, in words for its operator.
 *
 * @param contact {@code JOINING} or {@code CUT_OFF} if it is that, even under a worse state, and
 *     otherwise {@code READY}
 */
public record Health(State state, String cause, State contact) {
  public static final Health READY = new Health(State.READY, "");

  private static final String CONTACT_HEADER = "quorate-contact";

  public Health(State state, String cause) {
    this(state, cause, state == State.JOINING || state == State.CUT_OFF ? state : State.READY);
  }

  /** From well to worst. */
  public enum State {
    READY,
    /** It is warming up or catching up. */
    STARTING,
    /** It has not yet been shown the log that the election began with. */
    JOINING,
    /** It reaches too few replicas for a quorum. */
    CUT_OFF,
    /** Browsers refuse its public certificate. */
    BAD_CERTIFICATE,
    /** Its disk has lost something that it has not got back. */
    DAMAGED,
    /** The board serves another election than the one in its election folder. */
    WRONG_ELECTION,
    /** It has stopped for good, after a fork or an invalid log. */
    HALTED;

    @JsonValue
    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public static Health starting(String cause) {
    return new Health(State.STARTING, cause);
  }

  public static Health joining(String cause) {
    return new Health(State.JOINING, cause);
  }

  public static Health cutOff(String cause) {
    return new Health(State.CUT_OFF, cause);
  }

  public static Health damaged(String cause) {
    return new Health(State.DAMAGED, cause);
  }

  public static Health halted(String cause) {
    return new Health(State.HALTED, cause);
  }

  public boolean ready() {
    return state == State.READY;
  }

  /** A process that is ready may still have something to say, such as that it is busy. */
  public Health noting(String note) {
    return ready() ? new Health(state, note) : this;
  }

  /** The worse of the two. */
  public Health and(Health other) {
    Health worse = other.state.compareTo(state) > 0 ? other : this;
    return new Health(
        worse.state, worse.cause, other.contact.compareTo(contact) > 0 ? other.contact : contact);
  }

  /** The answer to {@code GET /health}. */
  public Response response() {
    return ready()
        ? Response.text(200, cause.isEmpty() ? "ok\n" : "ok\n" + cause + "\n")
        : Response.text(503, state.label() + ": " + cause + "\n")
            .withHeader(CONTACT_HEADER, contact.label());
  }

  /** Reads such an answer. A 503 in other words is from a process that is not serving yet. */
  public static Health of(Response response) {
    if (response.status() == 200) {
      return READY;
    }
    String text = response.text().strip();
    Health said =
        Stream.of(State.values())
            .filter(state -> state != State.READY && text.startsWith(state.label() + ": "))
            .map(state -> new Health(state, text.substring(state.label().length() + 2)))
            .findFirst()
            .orElse(starting(""));
    return Stream.of(State.JOINING, State.CUT_OFF)
        .filter(contact -> contact.label().equals(response.headers().get(CONTACT_HEADER)))
        .map(contact -> new Health(said.state, said.cause, contact))
        .findFirst()
        .orElse(said);
  }
}
