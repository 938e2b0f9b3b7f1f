package org.quorate.lab.drill.disk;

/**
 * How a node's disk behaves for now.
 *
 * @param syncMs how much longer each sync takes
 * @param bytes how large the data folder may grow, or {@link Long#MAX_VALUE}
 */
public record DiskState(int syncMs, long bytes) {}
