package org.quorate.authority.line;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.masking.RelayFrame;

/** The relay's links, under fetches, trials and servers that answer only probes. */
final class RelayTest extends RelayFixture {

  @Test
  void fetchesCannotCrowdALinkThoughTheirMembersLeave() {
    for (int i = 0; i < 1_000; i++) {
      var order = relay.place("fetch", List.of(7), Order.Kind.FETCH);
      relay.flush(now);
      if (i < 900) {
        relay.cancel(order);
      }
    }
    order();
    assertEquals(
        49, sent.stream().filter(f -> f.link.authority == 7).mapToInt(f -> f.jobs().size()).sum());
    pass(200, _ -> true, _ -> List.of());
    assertEquals(101, delivered.size());
  }

  /** B671. Another thread answers its probes, while a long round holds her frame. */
  @Test
  void aSealerThatIsLateWithItsOwnMaskDoesNotOrderItAgain() {
    order();
    for (; now < 1_000; now += 50) {
      answer(j -> j != 1, _ -> List.of());
      answerProbes();
      relay.tick(false, now);
    }
    assertEquals(List.of("hers"), sent.stream().flatMap(frame -> frame.jobs().stream()).toList());
  }

  @Test
  void aTrialDoesNotWaitAmongTheFetches() {
    IntStream.range(0, 100).forEach(_ -> relay.place("fetch", List.of(7), Order.Kind.FETCH));
    relay.flush(now);
    var _ = relay.place("trial", List.of(7), Order.Kind.TRIAL);
    order();
    assertEquals(List.of("trial", "hers"), sent.getLast().jobs());
  }

  @Test
  void anAuthorityWhoseManyServersAnswerOnlyProbesDoesNotHoldHer() {
    detector.setServers(7, IntStream.range(100, 220).boxed().toList());
    order();
    for (; now < LingerRule.LONG + 2_400; now += 50) {
      answer(j -> j != 7, _ -> List.of());
      answerProbes();
      relay.tick(false, now);
    }

    assertEquals(List.of(new Delivered(ALL.subList(0, 6), List.of())), delivered);
  }

  @Test
  void refusingProbesAndThenHoldingHerOrderDelaysHerOnlyOnce() {
    for (; now < LingerRule.LONG - 500; now += 50) {
      answer(j -> j != 7, _ -> List.of());
      List.copyOf(sent).forEach(frame -> relay.failed(frame, false));
      sent.clear();
      relay.tick(false, now);
      if (now == 200) {
        order();
      }
    }
    while (sent.stream().noneMatch(f -> f.link.authority == 7 && !f.jobs().isEmpty())) {
      answer(_ -> true, _ -> List.of());
      relay.tick(false, now += 50);
    }
    pass(2_000, j -> j != 7, _ -> List.of());
    assertEquals(List.of(new Delivered(ALL.subList(0, 6), List.of())), delivered);
  }

  private void answerProbes() {
    for (var probe : List.copyOf(sent)) {
      if (probe.jobs().isEmpty()) {
        sent.remove(probe);
        relay.answered(probe, new RelayFrame.Reply(List.of(), List.of()), now);
      }
    }
  }
}
