package org.quorate.lab.crowd;

import java.util.List;
import java.util.Set;
import org.quorate.authority.line.Gate;
import org.quorate.authority.line.LineProof;
import org.quorate.lab.crowd.Counts.Count;
import org.quorate.net.HandshakeLimit;
import org.quorate.protocol.line.Beat;
import org.quorate.protocol.line.CastingLimits;
import org.quorate.protocol.line.Ticket;
import org.quorate.protocol.line.Waiting;
import org.quorate.voter.member.Answer;
import org.quorate.voter.member.Ask;

/** The old front door: a gate after the handshake, beats, and proof of the line. */
final class GateModel implements ServerDoor {
  private final Crowd crowd;
  private final Server server;
  private final GatedPort port;
  private final Gate<HeldCall> gate;

  /** A statement is the number of the authority that made it. */
  private final LineProof<Integer> proof;

  private long stamps;

  GateModel(Crowd crowd, Server server) {
    this.crowd = crowd;
    this.server = server;
    gate = new Gate<>(crowd.setting.cores, crowd.setting.sockets * 3 / 4, crowd.random);
    proof = new LineProof<>(Crowd.SIZES.threshold(), _ -> server.self.number());
    port =
        new GatedPort(
            crowd, server.machine, server::serve, HandshakeLimit.HALF.byTurns(this::takeHandshake));
  }

  @Override
  public Port port() {
    return port;
  }

  @Override
  public void arrived(HeldCall call) {
    if (call.question instanceof Ask.Open) {
      beatAtOnce(call, Waiting.Kind.OPENS);
    } else if (call.question instanceof Ask.Post) {
      beatAtOnce(call, Waiting.Kind.POSTS);
      call.news = () -> gate.beatForPost(crowd.now());
    }
  }

  @Override
  public void seat(HeldCall call, Runnable queue) {
    queue.run();
  }

  @Override
  public int ridersCost(HeldCall call, Ask.Open open) {
    return 0;
  }

  @Override
  public int admissible(int most) {
    return gate.admissible(most, crowd.now());
  }

  @Override
  public List<HeldCall> admit(int most) {
    int since = crowd.now();
    List<HeldCall> admitted = gate.admit(most, since);
    for (HeldCall call : admitted) {
      call.news =
          () ->
              server.links.isCutOff()
                  ? Gate.NO_MASKS
                  : Gate.beatForMasks(crowd.now() - since, crowd.rule);
    }
    return admitted;
  }

  @Override
  public void masked() {
    gate.masked();
  }

  @Override
  public void stepped(HeldCall call) {
    if (crowd.now() - call.cameAt >= Gate.SLOW_STEP) {
      gate.steppedSlowly(call.cameAt, crowd.now());
    }
  }

  @Override
  public void posting(int now) {
    gate.posting(now);
  }

  @Override
  public void posted(int since, boolean answered) {
    gate.posted(since, answered, crowd.now());
  }

  @Override
  public boolean isBoardStalled() {
    return gate.isBoardStalled(crowd.now());
  }

  @Override
  public boolean looksUpAtHello() {
    return !hasLine();
  }

  @Override
  public boolean hangsUpOnReaders() {
    return port.isShort();
  }

  @Override
  public long turnedAway() {
    return port.shed;
  }

  @Override
  public void admitBefore(long time) {
    gate.admitBefore(time, Beat.Cause.LATE);
    gate.paceHandshakes(crowd.rule, server.links.longestOpen(), crowd.now());
  }

  @Override
  public void tick() {
    proof.tick(this::keepsWaiting, crowd.now());
    port.held.tick(crowd.now());
  }

  @Override
  public List<HeldCall> drain() {
    return gate.drain();
  }

  @Override
  public Runnable tell(ServerDoor other) {
    int self = server.self.number();
    Set<Waiting.Kind> stated = proof.own().keySet();
    return () ->
        stated.forEach(kind -> ((GateModel) other).proof.hear(self, kind, self, crowd.now()));
  }

  @Override
  public boolean hasLine() {
    return gate.hasLine(crowd.now());
  }

  private boolean takeHandshake() {
    boolean may = gate.turnstile.takeTurn();
    port.shed += may ? 0 : 1;
    return may;
  }

  /** Liars vouch for each other. */
  private boolean keepsWaiting(Waiting.Kind kind) {
    return server.lie() != AuthorityLie.NONE
        || switch (kind) {
          case OPENS -> hasLine() || server.links.longestOpen() >= CastingLimits.LONG_HOLD;
          case POSTS -> gate.boardDelay(crowd.now()) >= CastingLimits.LONG_HOLD;
        };
  }

  private void beatAtOnce(HeldCall call, Waiting.Kind kind) {
    call.beaten = kind;
    call.send(
        switch (kind) {
          case OPENS -> server.links.isCutOff() ? Gate.NO_MASKS : Beat.WORKING;
          case POSTS -> crowd.board.isReached() ? Beat.WORKING : Beat.NO_BOARD;
        });
    proof.hold(kind, call, crowd.now());
  }

  @Override
  public void enter(HeldCall call, Ask.Open open) {
    if (call.left) {
      return;
    }
    int now = crowd.now();
    Ticket ticket = open.ticket();
    long time = ticket != null && gate.needsTickets(now) ? ticket.time() : now;
    long rank =
        crowd.has(Variant.ORDERS_BY_TICKET) ? time : gate.rank(time, open.ahead(), now, now);
    Gate.Spot<HeldCall> spot =
        new Gate.Spot<>(call.voter().member, ++stamps, time, rank, now, call);
    call.news = () -> gate.beat(spot, crowd.now());
    call.onLeave = () -> gate.leave(spot);
    for (Gate.Displaced<HeldCall> out : gate.enter(spot, now)) {
      Beat comeBack = out.comeBack();
      if (comeBack == null) {
        out.open().answer(HeldCall.FAILED);
      } else {
        crowd.counts.add(Count.COME_BACKS, 1);
        out.open().show(proof.proof(Waiting.Kind.OPENS, now));
        out.open().answerAndClose(new Answer.ComeBack(comeBack));
      }
    }
  }
}
