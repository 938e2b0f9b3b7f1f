package org.quorate.lab.independent;

import static org.quorate.lab.independent.LiveElection.both;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.function.Predicate;
import org.quorate.lab.drill.cluster.Cores;
import org.quorate.lab.drill.workload.Lie;
import org.quorate.lab.independent.Browsers.Shown;
import org.quorate.lab.independent.Electorate.Holder;
import org.quorate.lab.independent.Recording.Outcome;

/**
 * Waves of members overload authorities that share one core. Members in Chromium join each line,
 * and a fault strikes while they wait. One authority lies throughout, and the officer closes in the
 * last wave. The seed draws the faults' order, victims and lengths, and the lies.
 */
final class RandomLine {
  private static final int WAVE = 2000;
  private static final Duration ARRIVING = Duration.ofSeconds(8);

  /** When the line forms depends on the machine, so pages go one by one until one meets it. */
  private static final Duration BETWEEN_PAGES = Duration.ofSeconds(2);

  private static final int BROWSERS = 6;
  private static final List<Lie> LIES =
      List.of(Lie.BAD_MASK, Lie.FALSE_SILENCE, Lie.BAD_RELAY, Lie.STALL);

  private enum Fault {
    KILL,
    PAUSE,
    WIPE,
    NO_QUORUM,
    KILL_THE_BOARD
  }

  private final Random random;

  RandomLine(long seed) {
    random = new Random(seed);
  }

  /** With 4 replicas. */
  void play(LiveElection e) throws Exception {
    e.awaitVoters();
    try (Browsers browsers = new Browsers(e)) {
      Machine liar = draw(e.authorities(), 1).getFirst();
      List<Machine> honest = e.authorities().stream().filter(m -> !m.equals(liar)).toList();
      e.kill(e.machines);
      e.start(both(honest, e.replicas()));
      e.seen.liars.add(liar.address());
      liar.startAbleToLie();
      e.awaitHealthy(e.machines);
      for (Fault fault : draw(List.of(Fault.values()), Fault.values().length)) {
        Lie lie = draw(LIES, 1).getFirst();
        e.note("a wave, with %s, while %s tells the lie %s".formatted(fault, liar, lie));
        liar.lie(lie);
        wave(e, browsers);
        strike(e, fault, draw(honest, 1 + random.nextInt(2)));
        e.awaitVoters(Backlogs.LAST_ANSWER);
        e.awaitHealthy(both(honest, e.replicas()));
      }
      byte[] order = Closings.signOrder(e);
      wave(e, browsers);
      // Or the line could be served in the seconds that the order takes.
      e.each(honest, Machine::pause);
      Backlogs.postOrder(e, order);
      e.each(honest, Machine::resume);
      Backlogs.awaitAnswers(e);
      expectSome(e, browsers, "got a receipt after the line", end -> served(end) && end.inLine());
      expectSome(e, browsers, "got one after a reload", end -> served(end) && end.reloaded());
      expectSome(e, browsers, "had voted already", end -> end.outcome() == Outcome.ALREADY_VOTED);
      expectSome(
          e,
          browsers,
          "met the close in the line",
          end -> end.outcome() == Outcome.CLOSED && end.inLine());
    }
  }

  /**
   * The crowd is greeted first, and then all review together, so that they wait at the gate and not
   * for handshakes. The first of the browsers' members tries on two devices at once.
   */
  private void wave(LiveElection e, Browsers browsers) throws Exception {
    Cores all = new Cores(Backlogs.allCores());
    e.each(e.authorities(), authority -> authority.confineTo(all));
    CountDownLatch go = new CountDownLatch(1);
    e.voters.rush(WAVE, ARRIVING, go);
    Thread.sleep(ARRIVING);
    List<Holder> members = e.voters.reserve(BROWSERS);
    browsers.arrive(members.getFirst(), false);
    for (int i = 0; i < BROWSERS; i++) {
      browsers.arrive(members.get(i), i % 2 == 1);
    }
    e.await("the pages show the questions", browsers::allHaveBallots);
    Backlogs.starve(e.authorities());
    go.countDown();
    int before = browsers.toldOfLine.get();
    for (int page = 0; page <= BROWSERS; page++) {
      Thread.sleep(browsers.toldOfLine.get() > before ? Duration.ZERO : BETWEEN_PAGES);
      browsers.goOn();
    }
    e.await("a page shows the line", () -> browsers.toldOfLine.get() > before);
  }

  /** With the liar, up to three authorities fail. */
  private void strike(LiveElection e, Fault fault, List<Machine> authorities) throws Exception {
    int length = random.nextInt(3000, 12_000);
    List<Machine> victims =
        switch (fault) {
          case KILL, PAUSE, WIPE -> both(authorities, draw(e.replicas(), 1));
          case NO_QUORUM -> draw(e.replicas(), 2);
          case KILL_THE_BOARD -> e.replicas();
        };
    e.note("%s strikes %s for %d ms".formatted(fault, victims, length));
    if (fault == Fault.PAUSE || fault == Fault.NO_QUORUM) {
      e.each(victims, Machine::pause);
      Thread.sleep(length);
      e.each(victims, Machine::resume);
      return;
    }
    e.kill(victims);
    if (fault == Fault.WIPE) {
      e.each(victims, machine -> machine.moveDataTo("lost"));
    }
    Thread.sleep(length);
    e.start(victims);
  }

  private static boolean served(Shown end) {
    return end.outcome() == Outcome.RECEIPT;
  }

  /** A run in which none did has not shown what it is for. */
  private static void expectSome(
      LiveElection e, Browsers browsers, String what, Predicate<Shown> did) throws Exception {
    long count = browsers.shown.stream().filter(did).count();
    e.note("%d of %d in browsers %s".formatted(count, browsers.shown.size(), what));
    e.expect(count > 0, "nobody in a browser " + what);
  }

  private <T> List<T> draw(List<T> all, int count) {
    List<T> shuffled = new ArrayList<>(all);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, count);
  }
}
