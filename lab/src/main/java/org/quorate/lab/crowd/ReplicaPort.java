package org.quorate.lab.crowd;

import static org.quorate.protocol.CastingLimits.TICK;

import org.quorate.client.member.Answer;
import org.quorate.client.member.Ask;
import org.quorate.protocol.Beat;

/** A replica's worker, as members see it when they come to it themselves. */
final class ReplicaPort {
  private static final Beat STALLED = new Beat(Beat.Cause.BOARD, Beat.NOT_MOVING);

  final Port port;
  private final Crowd crowd;

  ReplicaPort(Crowd crowd) {
    this.crowd = crowd;
    // The other half of its cores is taken to be busy with the log.
    Processor machine = new Processor(crowd, Math.max(1, crowd.setting.cores / 2));
    port = new Port(crowd, machine, this::serve, () -> false);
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
