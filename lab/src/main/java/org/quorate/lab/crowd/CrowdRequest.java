package org.quorate.lab.crowd;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.protocol.line.Beat;
import org.quorate.voter.member.Answer;
import org.quorate.voter.member.Ask;

/** One request of a simulated member. Each kind of member passes its news on to her rules. */
abstract class CrowdRequest {
  final Peer to;
  final Ask.Question question;

  CrowdRequest(Peer to, Ask.Question question) {
    this.to = to;
    this.question = question;
  }

  abstract void sent();

  abstract void landed(HeldCall call);

  /** The answer is null if the connection was lost. */
  abstract void answered(@Nullable Answer answer);

  boolean goesFirst() {
    return false;
  }

  boolean looksUp() {
    return question instanceof Ask.Hello(boolean lookUp) && lookUp;
  }

  void acked(boolean working) {}

  void beat(Beat beat) {}

  void vouched(Set<Integer> authorities) {}
}
