package org.quorate.lab.drill.fleet;

import java.util.List;
import org.quorate.lab.drill.DressRehearsal;
import org.quorate.lab.drill.cluster.Layout;
import org.quorate.lab.drill.workload.Workload;

/**
 * The configuration of a drill on separate machines; every machine has the same.
 *
 * @param run names this run's data, so that a new plan starts with an empty board
 * @param election names the set-up's files, which a later plan for the same hosts, members and
 *     questions uses again
 * @param warmUp whether the same JVMs first play a throwaway election
 * @param boardOnly whether the load is of ready-made ballots, which leave the servers idle
 */
public record Plan(
    int version,
    String run,
    String election,
    Workload workload,
    List<Host> hosts,
    boolean warmUp,
    boolean boardOnly) {

  static final int VERSION = 6;

  /** A throwaway election's voters have this long to finish. */
  private static final double DRAIN_S = 4;

  private static final String REHEARSAL = "-warm-up";
  private static final int HOSTS_PER_ANNOUNCER = 32;

  public Plan {
    if (version != VERSION) {
      throw new IllegalArgumentException("the plan is from another version; make it again");
    }
  }

  /** The plan of the throwaway election. */
  Plan rehearsal() {
    return new Plan(
        version,
        run + REHEARSAL,
        run + "-throwaway",
        DressRehearsal.onSeparateMachines(workload),
        hosts,
        false,
        boardOnly);
  }

  boolean isRehearsal() {
    return run.endsWith(REHEARSAL);
  }

  /** When every host leaves a throwaway election, so that none need tell the others. */
  double leftAtS() {
    return workload.lastEventS() + DRAIN_S;
  }

  Host host(String name) {
    return hosts.stream()
        .filter(host -> host.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("the plan has no host named " + name));
  }

  /** The hosts that run nodes. The first leads the set-up. */
  public List<Host> nodeHosts() {
    return hosts.stream().filter(host -> !host.nodes().isEmpty()).toList();
  }

  /** The hosts that make load. The first announces the start. */
  public List<Host> loadHosts() {
    return hosts.stream().filter(host -> host.loadShare() > 0).toList();
  }

  /**
   * The load hosts from which another host learns the start. Only a few ask the first, and they
   * tell the rest, so that a thousand machines do not all poll one.
   */
  List<Host> announcersFor(Host asker) {
    List<Host> announcers = announcers();
    return announcers.contains(asker)
        ? announcers.subList(0, 1)
        : two(announcers, hosts.indexOf(asker));
  }

  /** The second stands in if the first is lost, as one of a thousand machines may be. */
  private static List<Host> two(List<Host> among, int first) {
    return List.of(among.get(first % among.size()), among.get((first + 1) % among.size()));
  }

  private List<Host> announcers() {
    List<Host> loads = loadHosts();
    return loads.subList(
        0, Math.min(loads.size(), Math.ceilDiv(hosts.size(), HOSTS_PER_ANNOUNCER)));
  }

  /** The hosts that gather the lights. If none has that role, some load hosts do. */
  List<Host> lightSites() {
    List<Host> sites = hosts.stream().filter(Host::lights).toList();
    return sites.isEmpty() ? announcers() : sites;
  }

  /** The host whose lights a load host's voters read. */
  Host lightSiteFor(Host load) {
    List<Host> sites = lightSites();
    return sites.contains(load) ? load : sites.get(load.loadShare() % sites.size());
  }

  /**
   * The node hosts from which a host takes the election's files. The first node host makes them,
   * and the others pass them down a binary tree, from a parent or else from its sibling.
   */
  List<Host> sourcesFor(Host host) {
    List<Host> tree = nodeHosts();
    int index = tree.indexOf(host);
    if (index < 0) {
      return two(tree, hosts.indexOf(host));
    }
    int parent = (index - 1) / 2;
    int sibling = parent == 0 ? 0 : parent % 2 == 1 ? parent + 1 : parent - 1;
    return List.of(tree.get(parent), tree.get(sibling));
  }

  public Layout layout() {
    return new Layout(hosts.stream().flatMap(host -> host.nodes().stream()).toList());
  }
}
