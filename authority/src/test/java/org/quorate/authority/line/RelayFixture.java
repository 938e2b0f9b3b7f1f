package org.quorate.authority.line;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.quorate.protocol.masking.RelayFrame;

/** The relay is authority 1's. Each authority has one server, whose address is its number. */
abstract class RelayFixture implements Relay.Effects<Integer, String> {
  static final List<Integer> ALL = List.of(1, 2, 3, 4, 5, 6, 7);

  record Delivered(List<Integer> notes, List<Integer> leftOut) {}

  final Detector<Integer> detector;
  final Relay<Integer, String> relay;
  final List<Relay.Frame<Integer, String>> sent = new ArrayList<>();
  final List<Delivered> delivered = new ArrayList<>();
  int masked;
  long now;

  RelayFixture() {
    LingerRule rule = new LingerRule(4, 4);
    detector = new Detector<>(1, 7, 4, 4, new SplittableRandom(1));
    relay = new Relay<>(detector, 7, 4, rule, this);
    ALL.forEach(j -> detector.setServers(j, List.of(j)));
  }

  @Override
  public void send(Relay.Frame<Integer, String> frame) {
    sent.add(frame);
  }

  @Override
  public void masked() {
    masked++;
  }

  @Override
  public void deliver(String job, SortedMap<Integer, byte[]> notes, List<Integer> leftOut) {
    delivered.add(new Delivered(List.copyOf(notes.keySet()), leftOut));
  }

  void order() {
    var _ = relay.place("hers", ALL, Order.Kind.SESSION);
    relay.flush(now);
  }

  void pass(int time, IntPredicate answers, IntFunction<List<Integer>> names) {
    for (long end = now + time; now < end; now += 50) {
      answer(answers, names);
      relay.tick(false, now);
    }
  }

  void answer(IntPredicate answers, IntFunction<List<Integer>> names) {
    for (var frame : List.copyOf(sent)) {
      int j = frame.link.authority;
      if (answers.test(j)) {
        sent.remove(frame);
        List<byte[]> notes = Collections.nCopies(frame.jobs().size(), new byte[1]);
        relay.answered(frame, new RelayFrame.Reply(names.apply(j), notes), now);
      }
    }
  }
}
