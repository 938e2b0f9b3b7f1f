package org.quorate.voter.member;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.quorate.protocol.line.CastingLimits;

/**
 * Servers that a member has said hello to in case she needs them. One that has answered is alive
 * and connected, so her next request there costs one round trip and no handshake.
 */
final class Reserves<P extends Place> {
  record Answered<P>(P place, Ask hello, Answer answer) {}

  private final World world;
  private final List<P> asked = new ArrayList<>(0);
  private final Queue<Answered<P>> ready = new ArrayDeque<>(0);

  Reserves(World world) {
    this.world = world;
  }

  void sayHello(P place) {
    place.ask = new Ask(place.peer, new Ask.Hello(false));
    add(place);
    world.send(place.ask);
  }

  /** Takes over a place whose hello is on its way. */
  void add(P place) {
    asked.add(place);
  }

  /** Keeps the answer, if it is to one of these hellos. Says whether it is. */
  boolean answered(Ask ask, Answer answer) {
    for (P place : asked) {
      if (ask.equals(place.ask)) {
        asked.remove(place);
        place.ask = null;
        if (!(answer instanceof Answer.Failed)) {
          ready.add(new Answered<>(place, ask, answer));
        }
        return true;
      }
    }
    return false;
  }

  boolean isOneReady() {
    return !ready.isEmpty();
  }

  /** How long the one that answered first took to connect and answer. */
  int firstTook() {
    return ready.isEmpty() ? CastingLimits.GIVE_UP : ready.element().hello.firstWordTook();
  }

  /** Gives up the one that answered first. */
  Answered<P> take() {
    return ready.remove();
  }

  boolean has(int authority) {
    return asked.stream().anyMatch(place -> place.peer.number() == authority);
  }

  /** She no longer waits for those that have not answered. */
  void hangUp() {
    asked.forEach(place -> world.cancel(Objects.requireNonNull(place.ask)));
    asked.clear();
  }
}
