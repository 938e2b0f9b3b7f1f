package org.quorate.operations;

import static java.util.stream.Collectors.joining;
import static org.quorate.net.NodeFault.Kind.CATCHING_UP;
import static org.quorate.net.NodeFault.Kind.FEW_AUTHORITIES;
import static org.quorate.net.NodeFault.Kind.NO_BOARD;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.net.NodeFault;
import org.quorate.operations.ClusterStatus.Node;
import org.quorate.operations.ClusterStatus.Part;
import org.quorate.operations.ClusterStatus.Phase;
import org.quorate.operations.ClusterStatus.State;
import org.quorate.operations.Outlook.Service;
import org.quorate.protocol.definition.Definition;

/** Why the nodes, as status found them, cannot go on with the election. */
record StatusProblems(Definition definition, List<Node> authorities, List<Node> replicas) {
  /**
   * States that never mend by themselves, and so are problems however many nodes are up, once so
   * many report one that some are honest.
   */
  private static final List<Map.Entry<State, String>> GRAVE =
      List.of(
          Map.entry(State.HALTED, "Processes that have halted: %d. Read their logs."),
          Map.entry(State.OTHER_RELEASE, "Processes of another release than this program: %d."),
          Map.entry(State.WRONG_ELECTION, "Processes on another election's folder: %d."),
          Map.entry(
              State.BAD_CERTIFICATE, "Processes with a certificate that browsers refuse: %d."));

  static final Set<State> UNREACHED = Set.of(State.BUSY, State.UNKNOWN);
  private static final Set<State> UNREADY =
      Set.of(State.STARTING, State.JOINING, State.CUT_OFF, State.BAD_CERTIFICATE, State.DAMAGED);

  /**
   * What is lacking in this phase.
   *
   * @param openings the authorities that have opened, or null if no replica could tell
   * @param orders whether a probe has got through the board
   * @param recordIsServed asked only of a finished count whose board has no quorum
   */
  List<String> in(
      Phase phase,
      @Nullable List<Integer> openings,
      Set<Integer> excluded,
      boolean orders,
      BooleanSupplier recordIsServed) {
    List<Integer> opened = openings == null ? List.of() : openings;
    List<String> problems = new ArrayList<>();
    List<Node> nodes = Stream.concat(authorities.stream(), replicas.stream()).toList();
    for (var grave : GRAVE) {
      long count =
          nodes.stream()
              .flatMap(node -> node.parts().stream())
              .filter(part -> part.state() == grave.getKey())
              .count();
      if (isVouchedFor(grave.getKey())) {
        problems.add(grave.getValue().formatted(count));
      }
    }
    boolean finished = isCounted(phase, opened, excluded);
    if (!orders && !(finished && recordIsServed.getAsBoolean())) {
      problems.add(whyNoOrder());
      if (isVouchedFor(State.JOINING)) {
        problems.add(
            "Replicas began late with no log, or on copied folders. Start every node. If that"
                + " does not help, each replica's operator runs `quorate replica restore`.");
      }
    }
    int threshold = definition.threshold();
    boolean casting = phase == Phase.NOT_OPEN || phase == Phase.OPEN;
    if (casting) {
      int needed = neededToCast();
      List<Node> serving = serving();
      if (serving.size() < needed) {
        problems.add(
            tooFew(
                authorities,
                serving,
                "authority",
                "server",
                "Casting needs %d authorities with a server up, and has %d."
                    .formatted(needed, serving.size())));
        return problems;
      }
      if (authorities.stream().noneMatch(StatusProblems::seals)) {
        problems.add(
            "No server reaches the %d authorities that a ballot needs. Check the network between them."
                .formatted(needed));
      }
    }
    List<Node> counting = counting(opened, excluded, casting, orders);
    if (counting.size() < threshold && (openings != null || phase != Phase.CLOSED)) {
      problems.add(
          tooFew(
              authorities,
              counting,
              "authority",
              "counter",
              "The count needs %d authorities and has %d.".formatted(threshold, counting.size())));
    }
    return problems;
  }

  private boolean isCounted(Phase phase, List<Integer> opened, Set<Integer> excluded) {
    return phase == Phase.CLOSED
        && opened.stream().filter(j -> !excluded.contains(j)).count() >= definition.threshold();
  }

  private int neededToCast() {
    return Math.max(definition.threshold(), authorities.size() - definition.threshold() + 1);
  }

  private List<Node> serving() {
    return authorities.stream()
        .filter(a -> seals(a) || lacksOnly(a, "server", FEW_AUTHORITIES, NO_BOARD, CATCHING_UP))
        .toList();
  }

  private List<Node> counting(
      List<Integer> opened, Set<Integer> excluded, boolean casting, boolean orders) {
    return authorities.stream()
        .filter(a -> !excluded.contains(a.number()))
        .filter(
            a ->
                opened.contains(a.number())
                    || anyUp(a, "counter")
                    || lacksOnly(a, "counter", FEW_AUTHORITIES, CATCHING_UP)
                    || (!orders && lacksOnly(a, "counter", FEW_AUTHORITIES, CATCHING_UP, NO_BOARD))
                    || ((casting || !orders) && isCatchingUp(a, "counter")))
        .toList();
  }

  /** The same judgement as {@link #in}, in figures. */
  Outlook outlook(
      Phase phase, List<Integer> opened, Set<Integer> excluded, boolean orders, LineForecast line) {
    boolean casting = phase != Phase.CLOSED;
    // Until the close, a counter that has lost the board has time to find it again.
    List<Node> counting = counting(opened, excluded, casting, orders && !casting);
    Margin count = Margin.of(authorities, counting, definition.threshold());
    StatusLines lines = new StatusLines(authorities);
    // One that the others do not hear gives them no mask, however well it feels.
    List<Node> heard =
        serving().stream().filter(a -> !lines.isOut(a.number(), definition)).toList();
    Margin cast = Margin.of(authorities, heard, neededToCast());
    Margin board = Margin.of(replicas, ordering(), definition.quorum());
    Service service;
    if (!casting) {
      service = isCounted(phase, opened, excluded) ? Service.COUNTED : Service.ENDED;
    } else if (Stream.concat(authorities.stream(), replicas.stream())
        .flatMap(node -> node.parts().stream())
        .noneMatch(Part::answered)) {
      service = Service.UNSEEN;
    } else {
      boolean works =
          orders
              && serving().size() >= neededToCast()
              && authorities.stream().anyMatch(StatusProblems::seals);
      service = works ? Service.VOTING : Service.STOPPED;
    }
    Margin least = casting && cast.spare() <= count.spare() ? cast : count;
    return new Outlook(service, least, board, line, BrowserReach.UNTRIED);
  }

  /** A board with no quorum cuts off the replicas that are left, and they are not to blame. */
  private List<Node> ordering() {
    boolean isStalled =
        replicas.stream().filter(StatusProblems::takesBallots).count() < definition.quorum();
    Predicate<Part> waits = part -> part.isUpBut(NodeFault.Kind.INCOMPLETE, NodeFault.Kind.CUT_OFF);
    return replicas.stream()
        .filter(one -> takesBallots(one) || (isStalled && one.parts().stream().anyMatch(waits)))
        .toList();
  }

  /** The replicas' own words only explain a probe that has failed. */
  private String whyNoOrder() {
    List<Node> ready = replicas.stream().filter(StatusProblems::takesBallots).toList();
    return ready.size() < definition.quorum()
        ? tooFew(
            replicas,
            ready,
            "replica",
            "worker",
            "The board needs %d replicas and has %d ready."
                .formatted(definition.quorum(), ready.size()))
        : "No probe got through the board, though %d replicas say that they are ready. Check the links between their peer ports."
            .formatted(ready.size());
  }

  /** The grave states that so few report that all of them may be lying. */
  List<String> claims() {
    List<String> claims = new ArrayList<>();
    for (var grave : GRAVE) {
      State state = grave.getKey();
      String who =
          Stream.concat(
                  reporting(authorities, state).map(node -> "authority " + node.number()),
                  reporting(replicas, state).map(node -> "replica " + node.number()))
              .collect(joining(", "));
      if (!who.isEmpty() && !isVouchedFor(state)) {
        claims.add("By their own word, %s: %s.".formatted(who, state.label()));
      }
    }
    return claims;
  }

  private boolean isVouchedFor(State state) {
    return reporting(authorities, state).count() >= definition.threshold()
        || reporting(replicas, state).count() > definition.faults();
  }

  private static Stream<Node> reporting(List<Node> nodes, State state) {
    return nodes.stream().filter(node -> any(node, "", Set.of(state)));
  }

  /** Members and other nodes pass over a server or a worker that is down, and use the others. */
  private static boolean anyUp(Node node, String role) {
    return any(node, role, Set.of(State.UP));
  }

  private static boolean seals(Node authority) {
    return anyUp(authority, "server")
        || isCatchingUp(authority, "server")
        || lacksOnly(authority, "server", NO_BOARD, CATCHING_UP);
  }

  /**
   * Whether a process is cut off in these ways alone. One that reaches too few authorities still
   * gives masks and counts. One that does not get through the board still gives masks and seals.
   */
  private static boolean lacksOnly(Node authority, String role, NodeFault.Kind... kinds) {
    return authority.parts().stream()
        .filter(part -> part.role().contains(role) && part.state() == State.CUT_OFF)
        .anyMatch(part -> part.isUpBut(kinds));
  }

  private static boolean takesBallots(Node replica) {
    return replica.parts().stream().anyMatch(part -> part.isUpBut(NodeFault.Kind.INCOMPLETE));
  }

  /** A counter that is behind keeps no server in its process from members, and has time yet. */
  private static boolean isCatchingUp(Node authority, String role) {
    return authority.parts().stream()
        .anyMatch(
            p -> p.role().contains(role) && p.state() == State.STARTING && p.behind() != null);
  }

  private static boolean any(Node node, String role, Set<State> states) {
    return node.parts().stream()
        .anyMatch(p -> p.role().contains(role) && states.contains(p.state()));
  }

  /**
   * Gives the count only if a node answered, since silence from all may be this machine's fault.
   *
   * @param counted the nodes that the count holds, which are not told of again
   */
  private static String tooFew(
      List<Node> nodes, List<Node> counted, String kind, String role, String count) {
    if (nodes.stream()
        .flatMap(node -> node.parts().stream())
        .allMatch(part -> part.state() == State.UNKNOWN || part.state() == State.DOWN)) {
      return "No %s answered. All are down or overloaded, or this machine is cut off from them."
          .formatted(kind);
    }
    List<Node> others =
        nodes.stream().filter(node -> !counted.contains(node) && !anyUp(node, role)).toList();
    long unready = others.stream().filter(node -> any(node, role, UNREADY)).count();
    long busy =
        others.stream()
            .filter(node -> !any(node, role, UNREADY) && any(node, role, UNREACHED))
            .count();
    return count
        + (unready == 0
            ? ""
            : " Another %d are running, and their rows say what they lack.".formatted(unready))
        + (busy == 0
            ? ""
            : " Another %d take no new connection, and may only be busy or out of this machine's reach."
                .formatted(busy));
  }
}
