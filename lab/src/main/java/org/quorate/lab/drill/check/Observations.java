package org.quorate.lab.drill.check;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quorate.lab.drill.history.AttemptRecord;
import org.quorate.lab.drill.history.SeenHead;
import org.quorate.lab.drill.workload.Fault;

/**
 * What the drill saw from outside, while the election ran.
 *
 * @param history every attempt
 * @param scheduled how many attempts the workload called for
 * @param heads the certified heads that voters and the drill's monitor accepted
 * @param faults the faults, as they happened
 * @param closeOrderedMs when the officer's order was first sent
 * @param openedEarly the authorities that showed an opening or a result before that
 * @param published the tally that each honest authority published
 * @param accused the replicas that fork evidence names
 * @param crashes the nodes that stopped although no fault stopped them
 */
public record Observations(
    List<AttemptRecord> history,
    long scheduled,
    Set<SeenHead> heads,
    List<Fault> faults,
    long closeOrderedMs,
    Set<Integer> openedEarly,
    Map<Integer, List<Long>> published,
    Set<Integer> accused,
    List<String> crashes) {}
