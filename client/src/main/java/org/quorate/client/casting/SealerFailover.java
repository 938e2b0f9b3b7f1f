package org.quorate.client.casting;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.client.casting.ClientTotals.Event;
import org.quorate.client.casting.Observer.Delay;
import org.quorate.net.Endpoint;
import org.quorate.net.Response;

/**
 * One member's attempts at one sealer after another, until one makes a ballot or no sealer is left.
 *
 * <p>A sealer whose reply is overdue is not dropped. She starts at the next as well and goes on
 * with whichever gets further first, so being slow everywhere never costs her a session. At most t
 * attempts run at once, since one of those is with an honest sealer. Each has its own thread.
 */
final class SealerFailover {
  /** What an attempt's thread tells the member's. */
  private sealed interface News {}

  private record Late() implements News {}

  private record Ended(Runner runner, Attempt.Ending ending) implements News {}

  private record Broke(Throwable failure) implements News {}

  /** A running attempt. The round's lock guards its fields. */
  private final class Runner implements Attempt.Progress {
    final int sealer;
    final Endpoint server;
    @Nullable Thread thread;
    Attempt.Stage stage = Attempt.Stage.STARTED;
    boolean overdue;

    Runner(int sealer, Endpoint server) {
      this.sealer = sealer;
      this.server = server;
    }

    @Override
    public void overdue() {
      synchronized (SealerFailover.this) {
        overdue = true;
        wasSlow = true;
        member.pacing.overdue();
      }
      news.add(new Late());
    }

    @Override
    public void reached(Attempt.Stage next) throws InterruptedException {
      overtake(this, next);
      if (next == Attempt.Stage.OPENED) {
        onOpened.accept(server);
      }
    }
  }

  private final ClientParts parts;
  private final MemberState member;
  private final Consumer<Endpoint> onOpened;
  private final int threshold;
  private final BlockingQueue<News> news = new LinkedBlockingQueue<>();

  /** In the order in which they started. */
  private final List<Runner> running = new ArrayList<>();

  private volatile boolean wasSlow;

  private final Map<Delay, Integer> heard = new EnumMap<>(Delay.class);

  SealerFailover(ClientParts parts, MemberState member, Consumer<Endpoint> onOpened) {
    this.parts = parts;
    this.member = member;
    this.onOpened = onOpened;
    this.threshold = parts.manifest().parameters().threshold();
  }

  /** The first ballot that any attempt finishes. Any other is dropped unseen. */
  Optional<Attempt.Made> run() throws InterruptedException {
    try {
      long nextStart = System.nanoTime();
      if (parts.setting().home() && !member.intent.isCast()) {
        var _ = member.intent.pressed().thenRun(() -> news.add(new Late()));
      }
      while (true) {
        long now = System.nanoTime();
        long pause = Math.max(nextStart - now, paced(now));
        if (pause <= 0 && !startNext()) {
          return Optional.empty();
        }
        switch (pause > 0 ? news.poll(pause, TimeUnit.NANOSECONDS) : news.take()) {
          case Ended(Runner _, Attempt.Made made) -> {
            return Optional.of(made);
          }
          case Ended(Runner runner, Attempt.Changed(long hello)) -> {
            if (leave(runner)) {
              start(runner.sealer, runner.server, hello);
            }
          }
          case Ended(Runner runner, Attempt.MoreServers _) -> {
            if (leave(runner)) {
              start(runner.sealer);
            }
          }
          case Ended(Runner runner, Attempt.Failed(Response refusal)) -> {
            nextStart = System.nanoTime() + (leave(runner) ? pauseAfter(refusal) : 0);
            if (heard.getOrDefault(Delay.AUTHORITIES_SAY_CLOSED, 0) >= threshold && !hasSession()) {
              // An honest one is among them, so she asks the board and waits for no silent sealer.
              return Optional.empty();
            }
          }
          case Broke(RuntimeException failure) -> throw failure;
          case Broke(Throwable failure) -> throw new IllegalStateException(failure);
          case Late _ -> {}
          case null -> {}
        }
      }
    } finally {
      stopAll();
    }
  }

  /** What enough sealers said in this round to include an honest one. */
  Delay delay() {
    return heard.entrySet().stream()
        .filter(said -> said.getValue() >= threshold)
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(Delay.TOO_FEW_AUTHORITIES);
  }

  /** Whether any sealer was slow or busy in this round. */
  boolean wasSlow() {
    return wasSlow || heard.containsKey(Delay.AUTHORITIES_BUSY);
  }

  /** A booth has its window and its measure of pace instead. */
  private long paced(long now) {
    return parts.setting().home() ? member.pacing.remaining(member.intent.isCast(), now) : 0;
  }

  /** Starts an attempt if all that run are overdue. False if none runs and none can. */
  private boolean startNext() throws InterruptedException {
    List<Integer> busy;
    synchronized (this) {
      if (running.size() >= threshold || !running.stream().allMatch(runner -> runner.overdue)) {
        return true;
      }
      busy = running.stream().map(runner -> runner.sealer).toList();
    }
    List<Integer> sealers = member.suspicions.sealers();
    sealers.removeAll(busy);
    if (sealers.isEmpty()) {
      return !busy.isEmpty();
    }
    if (busy.isEmpty()) {
      member.place.enter();
    } else {
      parts.counters().count(Event.SEALER_HEDGES);
    }
    member.pacing.started(member.intent.isCast(), System.nanoTime());
    Servers servers = parts.servers();
    int sealer =
        sealers.stream().filter(j -> !servers.avoids(j)).findFirst().orElse(sealers.getFirst());
    start(sealer);
    return true;
  }

  private void start(int sealer) {
    long turn = (long) member.index() + member.suspicions.round();
    start(sealer, parts.servers().inOrder(sealer, turn).getFirst(), Attempt.NO_HELLO);
  }

  private synchronized void start(int sealer, Endpoint server, long hello) {
    boolean hedged = running.stream().anyMatch(other -> other.stage == Attempt.Stage.STARTED);
    Runner runner = new Runner(sealer, server);
    running.add(runner);
    runner.thread =
        Thread.startVirtualThread(
            () -> {
              try {
                Attempt attempt = new Attempt(parts, member, sealer, server, runner);
                news.add(new Ended(runner, attempt.run(hello, hedged)));
              } catch (InterruptedException dropped) {
                news.add(new Late());
              } catch (Throwable failure) {
                news.add(new Broke(failure));
              }
            });
  }

  /** Drops the attempts that have come less far. Those that had a head start were too slow. */
  private synchronized void overtake(Runner winner, Attempt.Stage reached)
      throws InterruptedException {
    int place = running.indexOf(winner);
    if (place < 0) {
      throw new InterruptedException();
    }
    if (winner.overdue) {
      member.pacing.cameLate();
    } else if (reached == Attempt.Stage.OPENED) {
      member.pacing.openedPromptly();
    }
    winner.stage = reached;
    winner.overdue = false;
    for (int i = running.size() - 1; i >= 0; i--) {
      Runner other = running.get(i);
      if (other.stage.compareTo(reached) < 0) {
        stop(running.remove(i));
        if (i < place) {
          member.suspicions.sealerFailed(other.sealer);
          parts.servers().keptWaiting(other.server);
        }
      }
    }
  }

  /** False if the attempt had been dropped already. */
  private synchronized boolean leave(Runner runner) {
    return running.remove(runner);
  }

  private synchronized boolean hasSession() {
    return running.stream().anyMatch(r -> r.stage.compareTo(Attempt.Stage.OPENED) >= 0);
  }

  private synchronized void stopAll() {
    running.forEach(this::stop);
    running.clear();
  }

  private void stop(Runner runner) {
    if (runner.thread != null) {
      runner.thread.interrupt();
    }
  }

  private long pauseAfter(@Nullable Response refusal) {
    if (refusal == null) {
      return 0;
    }
    switch (refusal.status()) {
      case 403 -> heard.merge(Delay.CODE_NOT_RECOGNISED, 1, Integer::sum);
      case 410 -> heard.merge(Delay.AUTHORITIES_SAY_CLOSED, 1, Integer::sum);
      case 425 -> heard.merge(Delay.AUTHORITIES_SAY_EARLY, 1, Integer::sum);
      default -> {}
    }
    if (!Servers.isBusy(refusal)) {
      return 0;
    }
    heard.merge(Delay.AUTHORITIES_BUSY, 1, Integer::sum);
    parts.counters().count(Event.BUSY_SEALERS);
    member.place.leave();
    return member.queue.pauseAfter(refusal);
  }
}
