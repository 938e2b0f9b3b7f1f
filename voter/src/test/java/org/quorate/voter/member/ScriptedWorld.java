package org.quorate.voter.member;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.protocol.line.Ticket;
import org.quorate.voter.member.Observer.Delay;
import org.quorate.voter.member.escrow.EscrowRule;

/** A world that only notes what she does, and keeps her alarm. */
final class ScriptedWorld implements World {
  static final Carriers CARRIERS =
      new Carriers(
          Peer.server(1, 0),
          60,
          110,
          List.of(Peer.server(2, 0), Peer.server(3, 0), Peer.server(4, 0)));

  final List<Ask> asks = new ArrayList<>();
  final List<Ask> cancelled = new ArrayList<>();
  final List<Object> ends = new ArrayList<>();
  final List<Delay> told = new ArrayList<>();
  int servers = 1;
  int workers = 1;
  long votingEnds = Ask.NEVER;
  long opens;
  long grace;
  long alarmsLateBy;
  byte[] ballot = {};

  private final RandomGenerator random = new SplittableRandom(1);
  private long now;
  private long alarm = Ask.NEVER;
  private int onWire;

  /** A member of an election of version 3. */
  BallotMaker maker(Standing standing, int member) {
    return new BallotMaker(this, standing, member, List.of(), new EscrowRule(this, member));
  }

  /** A delivery in which these authorities' notes are good. */
  static Answer.Masks notes(int... authors) {
    Map<Integer, List<Integer>> reports = new HashMap<>();
    IntStream.of(authors).forEach(j -> reports.put(j, List.of()));
    return new Answer.Masks(reports, Set.of(), Set.of(), Set.of());
  }

  /** She presses Cast, and is taken as far as her open. Gives her sealer. */
  int open(BallotMaker maker) {
    maker.cast(new boolean[] {true});
    int sealer = asks.getLast().to.number();
    answer(maker, new Answer.Greeted(new Ticket(sealer, 0, new byte[0]), List.of()));
    assertInstanceOf(Ask.Open.class, asks.getLast().question);
    return sealer;
  }

  /** Lets time pass with no word from any node. */
  void pass(long time, Errand<?> errand) {
    long end = now + time;
    for (putOnWire(errand); alarm <= end; putOnWire(errand)) {
      now = alarm;
      alarm = Ask.NEVER;
      errand.wake();
    }
    now = end;
  }

  /** Every authority signs that it holds requests like her latest. */
  void proveLine(Errand<?> errand) {
    errand.vouched(asks.getLast(), Set.of(1, 2, 3, 4, 5, 6, 7));
  }

  /** Answers her latest request. */
  void answer(Errand<?> errand, Answer answer) {
    putOnWire(errand);
    errand.answered(asks.getLast(), answer);
    putOnWire(errand);
  }

  private void putOnWire(Errand<?> errand) {
    while (onWire < asks.size()) {
      errand.sent(asks.get(onWire++));
    }
  }

  @Override
  public Sizes sizes() {
    return new Sizes(7, 4, 3, 10, 3);
  }

  @Override
  public long now() {
    return now;
  }

  @Override
  public void wakeAt(long time) {
    alarm = time + alarmsLateBy;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public int roundTrip() {
    return 0;
  }

  @Override
  public long deadline() {
    return votingEnds - grace;
  }

  @Override
  public long votingEnds() {
    return votingEnds;
  }

  @Override
  public int servers(int authority) {
    return servers;
  }

  @Override
  public int workers(int replica) {
    return workers;
  }

  @Override
  public int ballotBytes() {
    return ballot.length;
  }

  @Override
  public long opens() {
    return opens;
  }

  @Override
  public void send(Ask ask) {
    asks.add(ask);
  }

  @Override
  public void cancel(Ask ask) {
    cancelled.add(ask);
  }

  @Override
  public void forget(int session) {}

  @Override
  public void made(byte[] ballot, Carriers carriers) {
    this.ballot = ballot;
    ends.add(carriers);
  }

  @Override
  public void settled(Verdict verdict) {
    ends.add(verdict);
  }

  @Override
  public void notVoted() {
    ends.add(new Answer.NoBallot());
  }

  @Override
  public void delayed(Delay delay, int quote) {
    told.add(delay);
  }
}
