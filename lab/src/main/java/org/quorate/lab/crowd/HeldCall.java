package org.quorate.lab.crowd;

import org.quorate.voter.visit.Answer;
import org.quorate.voter.visit.Ask;

/** A member's request at a server, from its arrival to its answer. */
final class HeldCall {
  static final Answer FAILED = new Answer.Failed();

  final Connection connection;
  final CrowdRequest request;
  final Ask ask;

  /** Whether the server knows that she has left. */
  boolean left;

  /** Whether she has, which only the counts may look at. */
  boolean unwanted;

  boolean answered;
  int cameAt;

  /** The time on the ticket that its answer brings. */
  long arrival;

  /** Whether it is its connection's first request, and so has had a turn in the line. */
  boolean hasWaited;

  /** Whether an open gets its ack with its seat, and not at once. */
  boolean isAckedInTurn;

  /** Gives back the seat that it holds, if it holds one. */
  Runnable freeSeat = () -> {};

  Runnable onLeave = () -> {};

  HeldCall(Connection connection, CrowdRequest request) {
    this.connection = connection;
    this.request = request;
    ask = request.ask;
  }

  CrowdMember voter() {
    return connection.voter;
  }

  void answer(Answer answer) {
    connection.port.answer(this, answer, false);
  }

  void answerAndClose(Answer answer) {
    connection.port.answer(this, answer, true);
  }

  void ack(boolean working) {
    connection.port.ack(this, () -> request.acked(working));
  }

  boolean isOver() {
    return answered || left;
  }
}
