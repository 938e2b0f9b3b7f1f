package org.quorate.lab.drill.fleet;

import java.util.List;
import org.quorate.lab.drill.cluster.NodeSpec;

/**
 * One machine of a drill, and what it runs. A machine's second and later load generators are hosts
 * of their own.
 *
 * @param name as written in the list of hosts; for a second generator, followed by {@code +2}
 * @param nodesAddress where {@code drill host} shows its status and the election's files
 * @param loadAddress where {@code drill load} shows its status, its history and its lights
 * @param loadShare its share of the voters, from 1, or 0 if it makes no load
 * @param lights whether it has the role of gathering the lights
 */
public record Host(
    String name,
    String nodesAddress,
    String loadAddress,
    int loadShare,
    boolean lights,
    List<NodeSpec> nodes) {
  static final String MORE = "+";

  /** Its name in the list of hosts. */
  public String machine() {
    int more = name.indexOf(MORE);
    return more < 0 ? name : name.substring(0, more);
  }

  boolean runsLoadCommand() {
    return loadShare > 0 || lights;
  }
}
