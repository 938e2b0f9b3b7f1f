package org.quorate.drill.node;

import java.util.List;
import org.quorate.drill.workload.Lie;

/** How a drill's node is to behave from now on: one line of JSON on its standard input. */
public record Conduct(boolean isolated, List<Lie> lies) {}
