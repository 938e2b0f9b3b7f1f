package org.quorate.voter.visit;

import java.util.HashSet;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.line.Ticket;

/** What a member keeps through a reload, besides her saved ballot. A reload gains her nothing. */
public final class Kept {
  private static final int PLACES = 1 << 24;

  /** Her draw from 0 up to 1, which picks her file of lights and her process of each node. */
  public final double place;

  final Rotation sealers;
  final Rotation carriers;
  final Rotation replicas;

  /** The replicas that have said that they are closed and have no ballot of hers. */
  final Set<Integer> sayClosed = new HashSet<>(0);

  /** When she first wanted a session. Servers call members in that order. */
  long since = Try.NEVER;

  /** Whether she has been kept at home, or has spent her quick tries. A backlog passes nobody. */
  boolean hasWaited;

  @Nullable Ticket ticket;

  /** For a member who has just come. {@code draw} is as {@link Surroundings#draw}. */
  public Kept(Surroundings.Election election, IntUnaryOperator draw) {
    this(election, drawPlace(draw), draw);
  }

  /** The same, with her place already drawn. */
  public Kept(Surroundings.Election election, double place, IntUnaryOperator draw) {
    this.place = place;
    sealers = new Rotation(election.authorities(), election.enough(), draw);
    carriers = new Rotation(election.authorities(), election.enough(), draw);
    replicas = new Rotation(election.replicas(), election.faults() + 1, draw);
  }

  public static double drawPlace(IntUnaryOperator draw) {
    return (double) draw.applyAsInt(PLACES) / PLACES;
  }

  /** For a drill that crowds some sealers: she tries this one first. */
  public void preferSealer(int authority) {
    sealers.putFirst(authority);
  }

  /** Keeps the earliest ticket. The caller has checked that each is hers. */
  public void offer(Ticket offered) {
    if (ticket == null || offered.time() < ticket.time()) {
      ticket = offered;
    }
  }
}
