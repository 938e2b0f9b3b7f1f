package org.quorate.lab.crowd;

import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.authority.line.LineProof;
import org.quorate.boardclient.posting.HeartbeatSchedule;
import org.quorate.protocol.line.Beat;
import org.quorate.protocol.line.Waiting;
import org.quorate.voter.member.Answer;
import org.quorate.voter.member.Ask;

/** A member's request at a server, from its arrival to its answer. */
final class HeldCall implements HeartbeatSchedule.Waiter, LineProof.Doubter<Integer> {
  static final Answer FAILED = new Answer.Failed();

  final Connection connection;
  final CrowdRequest request;
  final Ask.Question question;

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

  /** Gives back the seat that it holds, if it holds one. */
  Runnable freeSeat = () -> {};

  /** Its kind, if it had its first beat as it arrived. */
  Waiting.@Nullable Kind beaten;

  Supplier<Beat> news = () -> Beat.WORKING;
  Runnable onLeave = () -> {};

  HeldCall(Connection connection, CrowdRequest request) {
    this.connection = connection;
    this.request = request;
    question = request.question;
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

  void send(Beat beat) {
    connection.port.beat(this, () -> request.beat(beat));
  }

  void ack(boolean working) {
    connection.port.beat(this, () -> request.acked(working));
  }

  boolean isStep() {
    return question instanceof Ask.Commit || question instanceof Ask.Respond;
  }

  @Override
  public boolean isOver() {
    return answered || left;
  }

  @Override
  public void show(List<Integer> authorities) {
    if (!authorities.isEmpty()) {
      Set<Integer> vouching = Set.copyOf(authorities);
      connection.port.beat(this, () -> request.vouched(vouching));
    }
  }

  @Override
  public boolean beat() {
    if (isOver()) {
      return false;
    }
    send(news.get());
    return true;
  }
}
