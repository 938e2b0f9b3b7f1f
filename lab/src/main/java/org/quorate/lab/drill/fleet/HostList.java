package org.quorate.lab.drill.fleet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.lab.drill.cluster.Layout;
import org.quorate.lab.drill.cluster.NodeSpec;
import org.quorate.lab.drill.cluster.NodeSpec.Part;
import org.quorate.lab.drill.workload.Target;
import org.quorate.lab.drill.workload.Target.Role;
import org.quorate.lab.drill.workload.Workload;

/** Reads a list of hosts, one to a line: {@code HOST[:FIRST_PORT] [ROLE ...]}. */
public final class HostList {
  private static final int DEFAULT_FIRST_PORT = 7100;
  private static final int LAST_PORT = 65_535;
  private static final Pattern HOST =
      Pattern.compile("([A-Za-z0-9][A-Za-z0-9.-]*)(?::(\\d{1,5}))?");
  private static final Pattern ROLE =
      Pattern.compile("(replica|sequencer|authority|counter|shard)(?::([1-9]\\d{0,3}))?");
  private static final Pattern RANGE =
      Pattern.compile("([^\\s{]*)\\{(0|[1-9]\\d{0,3})\\.\\.(0|[1-9]\\d{0,3})}(.*)");
  private static final String LOAD = "load";
  private static final String LIGHTS = "lights";

  /** With no roles given: the part of the hosts that makes the load. */
  private static final double LOAD_PART = 0.3;

  /** With no roles given: the part of the other hosts that runs replicas. */
  private static final double REPLICA_PART = 0.6;

  private record Line(String name, String host, int firstPort, List<String> roles) {}

  private final int replicas;
  private final Map<String, Integer> counts = new HashMap<>();
  private final Set<String> addresses = new HashSet<>();

  private HostList(int replicas) {
    this.replicas = replicas;
  }

  /** Throws IllegalArgumentException, naming the line or the organisation that is amiss. */
  public static List<Host> parse(String text, int replicas) {
    List<Line> lines = new ArrayList<>();
    for (String line : text.lines().map(l -> l.replaceFirst("#.*", "").strip()).toList()) {
      if (!line.isEmpty()) {
        expand(line).map(HostList::line).forEach(lines::add);
      }
    }
    if (lines.isEmpty()) {
      throw new IllegalArgumentException("the list names no host");
    }
    if (lines.stream().allMatch(line -> line.roles().isEmpty())) {
      dealRoles(lines, replicas);
    }
    HostList list = new HostList(replicas);
    List<Host> hosts = lines.stream().flatMap(line -> list.hosts(line).stream()).toList();
    list.checkComplete();
    Layout layout = new Layout(hosts.stream().flatMap(host -> host.nodes().stream()).toList());
    return hosts.stream().map(host -> withShards(host, layout)).toList();
  }

  /** A line whose host has a range of numbers in braces stands for a line with each of them. */
  private static Stream<String> expand(String text) {
    Matcher range = RANGE.matcher(text);
    if (!range.matches()) {
      return Stream.of(text);
    }
    int first = Integer.parseInt(range.group(2));
    int last = Integer.parseInt(range.group(3));
    if (first > last) {
      throw new IllegalArgumentException("\"" + text + "\" has a range that runs backwards");
    }
    return IntStream.rangeClosed(first, last).mapToObj(n -> range.group(1) + n + range.group(4));
  }

  private static Line line(String text) {
    List<String> words = List.of(text.split("\\s+", -1));
    Matcher host = HOST.matcher(words.getFirst());
    if (!host.matches()) {
      throw new IllegalArgumentException(
          "\"" + text + "\" must start with HOST or HOST:FIRST_PORT");
    }
    int port = host.group(2) == null ? DEFAULT_FIRST_PORT : Integer.parseInt(host.group(2));
    return new Line(
        words.getFirst(), host.group(1), port, new ArrayList<>(words.subList(1, words.size())));
  }

  /** Gives each replica equally many workers, and each authority equally many servers. */
  private static void dealRoles(List<Line> lines, int replicas) {
    int servers = Math.max(1, (int) (lines.size() * (1 - LOAD_PART)));
    int workers = replicas * Math.max(1, (int) (servers * REPLICA_PART / replicas));
    int sealers = Workload.AUTHORITIES * Math.max(1, (servers - workers) / Workload.AUTHORITIES);
    for (int i = 0; i < workers + sealers; i++) {
      lines.get(i % servers).roles().add(i < workers ? "replica" : "authority");
    }
    for (Line line : lines) {
      if (line.roles().isEmpty() || lines.size() == 1) {
        line.roles().add(LOAD);
      }
    }
  }

  private List<Host> hosts(Line line) {
    List<NodeSpec> nodes = new ArrayList<>();
    for (String role : line.roles()) {
      if (!role.equals(LOAD) && !role.equals(LIGHTS)) {
        int offset = 2 + nodes.size() * Layout.PORTS_PER_NODE;
        nodes.add(node(line, role, claim(line, offset, Layout.PORTS_PER_NODE)));
      }
    }
    int share = line.roles().contains(LOAD) ? next(LOAD) + 1 : 0;
    String nodesAddress = claim(line, 0, 1);
    boolean lights = line.roles().contains(LIGHTS);
    List<Host> hosts = new ArrayList<>();
    hosts.add(new Host(line.name(), nodesAddress, claim(line, 1, 1), share, lights, nodes));
    for (int more = 2; more <= Collections.frequency(line.roles(), LOAD); more++) {
      String address = claim(line, nodes.size() * Layout.PORTS_PER_NODE + more, 1);
      hosts.add(
          new Host(
              line.name() + Host.MORE + more,
              nodesAddress,
              address,
              next(LOAD) + 1,
              false,
              List.of()));
    }
    return hosts;
  }

  private String claim(Line line, int offset, int ports) {
    int first = line.firstPort() + offset;
    for (int port = first; port < first + ports; port++) {
      if (port < 1 || port > LAST_PORT || !addresses.add(line.host() + ":" + port)) {
        throw new IllegalArgumentException(
            line.name() + " needs port " + port + ", which is out of range or another line's");
      }
    }
    return line.host() + ":" + first;
  }

  private NodeSpec node(Line line, String word, String address) {
    Matcher role = ROLE.matcher(word);
    if (!role.matches()) {
      throw new IllegalArgumentException(
          "%s has the role \"%s\"; use load or lights, or replica, sequencer, authority, counter or shard, each with an optional :N"
              .formatted(line.name(), word));
    }
    Part part =
        switch (role.group(1)) {
          case "replica" -> Part.WORKER;
          case "sequencer" -> Part.SEQUENCER;
          case "authority" -> Part.SERVER;
          case "counter" -> Part.COUNTER;
          default -> Part.SHARD;
        };
    Role kind = part == Part.WORKER || part == Part.SEQUENCER ? Role.REPLICA : Role.AUTHORITY;
    int all = kind.count(replicas);
    int number = role.group(2) == null ? next(word) % all + 1 : Integer.parseInt(role.group(2));
    Target owner = new Target(kind, number);
    if (number > all) {
      throw new IllegalArgumentException(line.name() + ": the workload has no " + owner);
    }
    int index = next(owner + " " + part);
    if (index > 0 && (part == Part.SEQUENCER || part == Part.COUNTER)) {
      throw new IllegalArgumentException(
          line.name() + ": " + owner + " has a " + part + " already");
    }
    return new NodeSpec(owner, part, index, address, List.of());
  }

  private int next(String counted) {
    return counts.merge(counted, 1, Integer::sum) - 1;
  }

  private void checkComplete() {
    for (int r = 1; r <= replicas; r++) {
      require(Target.replica(r) + " " + Part.WORKER, Target.replica(r).toString());
    }
    for (int j = 1; j <= Workload.AUTHORITIES; j++) {
      require(Target.authority(j) + " " + Part.SERVER, Target.authority(j).toString());
    }
    require(LOAD, LOAD);
  }

  private void require(String counted, String role) {
    if (!counts.containsKey(counted)) {
      throw new IllegalArgumentException("no host has the role " + role + "; add it to a line");
    }
  }

  private static Host withShards(Host host, Layout layout) {
    List<NodeSpec> nodes =
        host.nodes().stream()
            .map(
                node ->
                    new NodeSpec(
                        node.owner(),
                        node.part(),
                        node.index(),
                        node.address(),
                        layout.shardsFor(node)))
            .toList();
    return new Host(
        host.name(),
        host.nodesAddress(),
        host.loadAddress(),
        host.loadShare(),
        host.lights(),
        nodes);
  }
}
