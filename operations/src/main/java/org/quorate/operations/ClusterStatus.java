package org.quorate.operations;

import com.fasterxml.jackson.annotation.JsonValue;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.health.LineStatus;
import org.quorate.net.Health;
import org.quorate.net.NodeFault;
import org.quorate.protocol.definition.Parameters;

/**
 * What the nodes say of themselves at one moment. It proves nothing; the audit does that.
 *
 * @param deadline the closing time, after any extension
 * @param laterDeadlines those that some authorities have signed, and the log does not have
 * @param members how many there are, after any amendments
 * @param size the log's size
 * @param leader the replica that leads, or 0 if that is not known
 * @param opened the authorities that have an opening on the board, right or wrong
 * @param problems why the election cannot go on now; empty if it can
 * @param claims what too few nodes say for it to be believed
 */
public record ClusterStatus(
    int version,
    String election,
    Phase phase,
    Instant deadline,
    List<ClosingStatus.LaterDeadline> laterDeadlines,
    int members,
    long ballots,
    long size,
    int leader,
    List<Integer> opened,
    List<Node> authorities,
    List<Node> replicas,
    List<String> problems,
    List<String> claims,
    Outlook outlook) {
  static final int VERSION = 1;

  /**
   * The same, where each process that is not up is a problem too. Any one liar can then cause one,
   * so it is no measure of the election.
   */
  public ClusterStatus needingAllUp() {
    List<String> all = new ArrayList<>(problems);
    authorities.forEach(node -> all.addAll(node.notUp("Authority")));
    replicas.forEach(node -> all.addAll(node.notUp("Replica")));
    return with(all, outlook);
  }

  ClusterStatus with(List<String> otherProblems, Outlook other) {
    return new ClusterStatus(
        version,
        election,
        phase,
        deadline,
        laterDeadlines,
        members,
        ballots,
        size,
        leader,
        opened,
        authorities,
        replicas,
        otherProblems,
        claims,
        other);
  }

  /** By the local clock, until the board has a close entry. */
  public enum Phase {
    NOT_OPEN,
    OPEN,
    CLOSING,
    CLOSED;

    @JsonValue
    String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * Up, down, busy, unknown, or answering but not ready, for one of the reasons of {@link
   * Health.State}.
   */
  public enum State {
    UP,
    STARTING,
    JOINING,
    CUT_OFF,
    BAD_CERTIFICATE,
    DAMAGED,
    WRONG_ELECTION,
    HALTED,
    /** It answers, and is not of the release that asks. */
    OTHER_RELEASE,
    /** It closes connections, or ignores them while its peers hear it. No more is known. */
    BUSY,
    /** Nothing comes back. It may be overloaded or lost, or the way from this machine may be. */
    UNKNOWN,
    DOWN;

    static State of(Health.State state) {
      return state == Health.State.READY ? UP : valueOf(state.name());
    }

    @JsonValue
    String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** One organisation's authority or replica. */
  public record Node(int number, String name, List<Part> parts) {
    private List<String> notUp(String kind) {
      List<String> lines = new ArrayList<>();
      for (Part part : parts) {
        String who = "%s %d's %s at %s".formatted(kind, number, part.role, part.address);
        if (part.state != State.UP) {
          lines.add("%s is not up: %s.".formatted(who, part.state.label()));
        }
        part.faults.stream()
            .filter(fault -> fault.kind() == NodeFault.Kind.SHARD_MISSING)
            .forEach(fault -> lines.add("%s says that %s.".formatted(who, fault.cause())));
      }
      return lines;
    }
  }

  /**
   * One process of a node.
   *
   * @param role "worker", "server", "counter" or "server+counter"
   * @param behind the log entries that it lacks, if it follows the log and answered
   * @param cause why it is not up
   * @param faults all that it says is wrong with it
   * @param line the members who wait at a server that answered
   */
  public record Part(
      String role,
      String address,
      State state,
      @Nullable Long behind,
      @Nullable String cause,
      List<NodeFault> faults,
      @Nullable LineStatus line) {
    /** Whether members call it to make their ballots. */
    boolean serves() {
      return role.contains("server");
    }

    boolean answered() {
      return state != State.DOWN && state != State.BUSY && state != State.UNKNOWN;
    }

    Part with(State other, String why) {
      return new Part(role, address, other, behind, why, faults, line);
    }

    /** A counter's status leaves out what ails the server beside it. */
    Part with(@Nullable LineStatus other, Parameters parameters) {
      Health sealing = other == null ? Health.READY : other.health(parameters);
      Part both =
          new Part(
              role, address, state, behind, cause, new Health(faults).and(sealing).faults(), other);
      return sealing.ready() || (state != State.UP && state != State.STARTING)
          ? both
          : both.with(State.CUT_OFF, sealing.cause());
    }

    /** Whether it answered, and would be up without any faults of these kinds. */
    boolean isUpBut(NodeFault.Kind... kinds) {
      Health health = new Health(faults);
      return state == State.of(health.state()) && health.readyBut(kinds);
    }
  }
}
