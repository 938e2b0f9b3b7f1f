package org.quorate.lab.drill.fleet;

import java.util.List;
import org.quorate.lab.drill.cluster.NodeSpec;

/**
 * One machine of a drill, and what it runs.
 *
 * @param name as written in the list of hosts
 * @param nodesAddress where {@code drill host} shows its status and the election's files
 * @param loadAddress where {@code drill load} shows its status and its history
 * @param loadShare its share of the voters, from 1, or 0 if it makes no load
 */
public record Host(
    String name, String nodesAddress, String loadAddress, int loadShare, List<NodeSpec> nodes) {}
