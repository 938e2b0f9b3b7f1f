package org.quorate.lab.drill.node;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.lab.drill.disk.DiskState;
import org.quorate.lab.drill.workload.Lie;

/**
 * What a drill's node is to do from now on: one line of JSON on its standard input.
 *
 * @param election the set-up folder of the election to serve
 * @param data its data folder for that election
 * @param callsLost true if what it asks of others is lost, while it still answers them
 * @param clockAheadMs how far its clock is ahead of the machine's
 * @param delayMs how late all that it sends is
 * @param roundTripMs how far it is from the other sites, for the whole of this election
 * @param disk how its disk behaves, if the drill plays that in this election
 */
public record Conduct(
    String election,
    String data,
    boolean isolated,
    int delayMs,
    List<Lie> lies,
    long clockAheadMs,
    @Nullable Boolean callsLost,
    @Nullable Integer roundTripMs,
    @Nullable DiskState disk) {}
