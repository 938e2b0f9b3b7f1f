package org.quorate.lab.crowd;

import org.quorate.voter.visit.Answer;
import org.quorate.voter.visit.Ask;

/** A replica's worker, as members see it when they come to it themselves. */
final class ReplicaPort {
  final Port port;
  private final Crowd crowd;

  ReplicaPort(Crowd crowd) {
    this.crowd = crowd;
    Processor machine = new Processor(crowd, crowd.setting.cores);
    port = new Port(crowd, machine, this::serve);
  }

  private void serve(HeldCall call) {
    Board board = crowd.board;
    if (call.ask instanceof Ask.Post) {
      call.ack(true);
      board.post(call, call::answerAndClose);
    } else if (board.counted.get(call.voter().member)) {
      call.answerAndClose(Board.VOTED);
    } else {
      call.answerAndClose(board.closed ? Board.CLOSED : new Answer.NoBallot());
    }
  }
}
