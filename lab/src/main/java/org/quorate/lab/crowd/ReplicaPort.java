package org.quorate.lab.crowd;

import static org.quorate.protocol.line.CastingLimits.TICK;

import org.quorate.client.member.Answer;
import org.quorate.client.member.Ask;
import org.quorate.net.HandshakeLimit;
import org.quorate.protocol.line.Beat;

/** A replica's worker, as members see it when they come to it themselves. */
final class ReplicaPort {
  private static final Beat STALLED = new Beat(Beat.Cause.BOARD, Beat.NOT_MOVING);

  final Port port;
  private final Crowd crowd;

  ReplicaPort(Crowd crowd) {
    this.crowd = crowd;
    port =
        new Port(
            crowd, new Processor(crowd, crowd.setting.cores), this::serve, HandshakeLimit.SIXTH);
    tick();
  }

  private void tick() {
    port.held.tick(crowd.now());
    crowd.time.after(TICK, () -> port.loops.run(0, this::tick));
  }

  private void serve(HeldCall call) {
    Board board = crowd.board;
    if (call.ask.question instanceof Ask.Post) {
      call.news = () -> board.hasQuorum && !call.voter().isSpare() ? Beat.WORKING : STALLED;
      board.post(call, call::answerAndClose);
    } else if (board.counted.get(call.voter().member)) {
      call.answerAndClose(Board.VOTED);
    } else {
      call.answerAndClose(board.closed ? Board.CLOSED : new Answer.NoBallot());
    }
  }
}
