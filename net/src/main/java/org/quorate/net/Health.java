package org.quorate.net;

import static java.util.Comparator.comparing;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quorate.net.NodeFault.Kind;

/**
 * All that is wrong with a process now. Its state, and each other fact here, follows from the kinds
 * of its faults.
 *
 * @param faults the worst first
 * @param note what a process that is ready has to say, such as that it is busy
 */
public record Health(List<NodeFault> faults, String note) {
  public static final Health READY = new Health(List.of());

  private static final String FAULTS_HEADER = "quorate-faults";

  public Health {
    faults =
        faults.stream()
            .distinct()
            .sorted(comparing((NodeFault fault) -> fault.kind().state()).reversed())
            .toList();
  }

  public Health(List<NodeFault> faults) {
    this(faults, "");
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

  public static Health of(Kind kind, String cause) {
    return new Health(List.of(new NodeFault(kind, cause)));
  }

  /**
   * Reads what {@link #response} wrote. A refusal that names no fault is from a process that is not
   * serving yet.
   */
  public static Health of(Response response) {
    List<String> labels =
        List.of(response.headers().getOrDefault(FAULTS_HEADER, "").split(",", -1));
    List<String> lines = response.text().lines().skip(response.status() == 200 ? 1 : 0).toList();
    List<NodeFault> faults = new ArrayList<>();
    for (int i = 0; i < Math.min(labels.size(), lines.size()); i++) {
      for (Kind kind : Kind.values()) {
        if (kind.label().equals(labels.get(i))) {
          faults.add(new NodeFault(kind, lines.get(i).replaceFirst("^[a-z_]+: ", "")));
        }
      }
    }
    Health said = new Health(faults);
    return response.status() != 200 && said.ready() ? said.and(starting("")) : said;
  }

  public static Health starting(String cause) {
    return of(Kind.CATCHING_UP, cause);
  }

  public static Health joining(String cause) {
    return of(Kind.JOINING, cause);
  }

  public static Health cutOff(String cause) {
    return of(Kind.CUT_OFF, cause);
  }

  public static Health damaged(String cause) {
    return of(Kind.DAMAGED, cause);
  }

  public static Health halted(String cause) {
    return of(Kind.HALTED, cause);
  }

  /** That of its worst fault. */
  public State state() {
    return faults.isEmpty() ? State.READY : faults.getFirst().kind().state();
  }

  /** That of its worst fault, for people to read. */
  public String cause() {
    return faults.isEmpty() ? "" : faults.getFirst().cause();
  }

  /** Whether it has no fault but warnings. */
  public boolean ready() {
    return state() == State.READY;
  }

  /** Whether it would be ready without any faults of these kinds. */
  public boolean readyBut(Kind... kinds) {
    return faults.stream()
        .map(NodeFault::kind)
        .allMatch(kind -> kind.state() == State.READY || List.of(kinds).contains(kind));
  }

  /** Whether any fault has this state, even under a worse one. */
  public boolean has(State state) {
    return faults.stream().anyMatch(fault -> fault.kind().state() == state);
  }

  public Health noting(String text) {
    return ready() ? new Health(faults, text) : this;
  }

  /** The faults of both. */
  public Health and(Health other) {
    return new Health(Stream.concat(faults.stream(), other.faults.stream()).toList());
  }

  /** The answer to {@code GET /health}: a line for each fault, and their kinds in a header. */
  public Response response() {
    String lines = faults.stream().map(Health::line).collect(Collectors.joining());
    Response response =
        ready()
            ? Response.text(200, "ok\n" + lines + (note.isEmpty() ? "" : note + "\n"))
            : Response.text(503, lines);
    return faults.isEmpty()
        ? response
        : response.withHeader(
            FAULTS_HEADER,
            faults.stream().map(fault -> fault.kind().label()).collect(Collectors.joining(",")));
  }

  private static String line(NodeFault fault) {
    State state = fault.kind().state();
    return (state == State.READY ? "warning" : state.label()) + ": " + fault.cause() + "\n";
  }
}
