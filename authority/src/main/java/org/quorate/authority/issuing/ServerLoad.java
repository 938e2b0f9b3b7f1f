package org.quorate.authority.issuing;

import java.util.List;

/**
 * What a server can tell all members of itself at one moment.
 *
 * @param lineMs what a member who came now would wait before her session opens
 * @param boardMs how long receipts have lately taken at worst, or zero if it has had none
 * @param silent the authorities that it finds silent
 * @param deadline the one in force, in milliseconds since 1970
 * @param closed whether it has the certified close entry
 * @param idle whether it has no line, and its process uses under a third of its cores
 * @param fewCallers whether few members have lately come to it
 */
public record ServerLoad(
    int lineMs,
    int boardMs,
    List<Integer> silent,
    long deadline,
    boolean closed,
    boolean idle,
    boolean fewCallers) {
  /** Whether readers may say hello. Spare cores are not enough: those are kept for a failure. */
  public boolean isQuiet() {
    return idle && fewCallers;
  }
}
