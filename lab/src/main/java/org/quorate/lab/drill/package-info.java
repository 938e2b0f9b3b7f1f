/** Rehearsals: cluster, load, faults, lying nodes and the history checker. */
package org.quorate.lab.drill;
