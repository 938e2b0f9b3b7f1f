package org.quorate.lab.crowd;

import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.protocol.line.Ticket;
import org.quorate.voter.visit.Answer;
import org.quorate.voter.visit.Ask;
import org.quorate.voter.visit.SealTask;
import org.quorate.voter.visit.Task;
import org.quorate.voter.visit.Try;

/** One try of a simulated member. It passes its news on to her task. */
final class CrowdRequest {
  final Try request;
  final Peer to;
  final Ask ask;
  private final Task task;
  private long arrival;

  CrowdRequest(Task task, Try request) {
    this.task = task;
    this.request = request;
    to = request.to;
    ask = request.ask;
  }

  boolean goesFirst() {
    return request.way != Try.Way.IN_LINE;
  }

  boolean looksUp() {
    return request.looksUp;
  }

  void sent() {
    task.sent(request);
  }

  void acked(boolean working) {
    task.acked(request, working);
  }

  void landed(HeldCall call) {
    arrival = call.arrival;
    task.landed(request);
  }

  /** The answer is null if the connection was lost. */
  void answered(@Nullable Answer answer) {
    if (answer == null) {
      task.lost(request);
      return;
    }
    boolean hasRiders =
        answer instanceof Answer.Greeted
            || (answer instanceof Answer.Masks && ask instanceof Ask.Open);
    if (hasRiders && task instanceof SealTask sealing) {
      sealing.ticketed(new Ticket(to.number(), arrival, Board.NO_BYTES));
      if (request.looksUp) {
        sealing.foundNoBallot();
      }
    }
    task.answered(request, answer);
  }
}
