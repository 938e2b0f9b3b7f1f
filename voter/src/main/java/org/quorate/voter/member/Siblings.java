package org.quorate.voter.member;

import static org.quorate.protocol.line.CastingLimits.MOST_PATIENCE;
import static org.quorate.protocol.line.CastingLimits.SEARCH_GAP;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.quorate.base.Waves;
import org.quorate.boardclient.addresses.Peer;

/**
 * Makes a member's try of a process a try of its whole organisation. While none of that one's
 * processes has said a word, she calls the others in {@link Waves}, with the least request that
 * they answer.
 */
final class Siblings {

  /** {@code at} is when it is due, and once it is open, when she hangs up. */
  private record Call(Ask ask, long at) {}

  private final World world;
  private final int mostOpen;
  private final List<Call> planned = new ArrayList<>(0);
  private final List<Call> open = new ArrayList<>(0);

  Siblings(World world, int mostOpen) {
    this.mostOpen = mostOpen;
    this.world = world;
  }

  /** She tries this process now. */
  void plan(Peer first, int patience) {
    if (planned.stream().anyMatch(to(first)) || open.stream().anyMatch(to(first))) {
      return;
    }
    int number = first.number();
    int count = first.isAuthority() ? world.servers(number) : world.workers(number);
    long step = Math.max(SEARCH_GAP, patience);
    for (int rank = 1; rank < count; rank++) {
      Peer sibling = new Peer(first.isAuthority(), number, (first.index() + rank) % count);
      Ask ask = new Ask(sibling, leastQuestion(sibling));
      planned.add(new Call(ask, world.now() + step * Waves.of(rank)));
    }
    planned.sort(Comparator.comparingLong(Call::at));
  }

  static Ask.Question leastQuestion(Peer to) {
    return to.isAuthority() ? new Ask.Hello(false) : new Ask.LookUp();
  }

  /** Makes the calls that are due, and says when to call it again. */
  long proceed(int patience) {
    long now = world.now();
    hangUp(call -> now >= call.at);
    while (now >= nextCallAt()) {
      Ask ask = planned.removeFirst().ask;
      open.add(new Call(ask, now + Math.max(MOST_PATIENCE, patience)));
      world.send(ask);
    }
    long next = nextCallAt();
    for (Call call : open) {
      next = Math.min(next, call.at);
    }
    return next;
  }

  /** Ends the call, if the request is one of these. Says whether it is. */
  boolean answered(Ask ask) {
    return open.removeIf(call -> call.ask.equals(ask));
  }

  /** This process has said something, so she needs no other of its organisation. */
  void heardFrom(Peer peer) {
    planned.removeIf(to(peer));
    hangUp(to(peer));
  }

  void callOff() {
    planned.clear();
    hangUp(_ -> true);
  }

  private long nextCallAt() {
    return planned.isEmpty() || open.size() >= mostOpen ? Ask.NEVER : planned.getFirst().at;
  }

  private void hangUp(Predicate<Call> which) {
    for (Call call : open) {
      if (which.test(call)) {
        world.cancel(call.ask);
      }
    }
    open.removeIf(which);
  }

  private static Predicate<Call> to(Peer peer) {
    return call ->
        call.ask.to.isAuthority() == peer.isAuthority() && call.ask.to.number() == peer.number();
  }
}
