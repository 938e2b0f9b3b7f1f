package org.quorate.lab.crowd;

import static org.quorate.protocol.line.CastingLimits.TICK;

import org.quorate.net.HandshakeLimit;
import org.quorate.protocol.line.Beat;
import org.quorate.voter.member.Answer;
import org.quorate.voter.member.Ask;

/** A replica's worker, as members see it when they come to it themselves. */
final class ReplicaPort {
  private static final Beat STALLED = new Beat(Beat.Cause.BOARD, Beat.NOT_MOVING);

  final Port port;
  private final Crowd crowd;

  ReplicaPort(Crowd crowd) {
    this.crowd = crowd;
    Processor machine = new Processor(crowd, crowd.setting.cores);
    if (crowd.hasNewDoor()) {
      port = new SeatedPort(crowd, machine, this::serve);
    } else {
      GatedPort gated = new GatedPort(crowd, machine, this::serve, HandshakeLimit.SIXTH);
      port = gated;
      tick(gated);
    }
  }

  private void tick(GatedPort gated) {
    gated.held.tick(crowd.now());
    crowd.time.after(TICK, () -> gated.loops.run(0, () -> tick(gated)));
  }

  private void serve(HeldCall call) {
    Board board = crowd.board;
    if (call.question instanceof Ask.Post) {
      call.news = () -> board.hasQuorum && !call.voter().isSpare() ? Beat.WORKING : STALLED;
      if (crowd.hasNewDoor()) {
        call.ack(true);
      }
      board.post(call, call::answerAndClose);
    } else if (board.counted.get(call.voter().member)) {
      call.answerAndClose(Board.VOTED);
    } else {
      call.answerAndClose(board.closed ? Board.CLOSED : new Answer.NoBallot());
    }
  }
}
