package org.quorate.voter.casting;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.net.Cancel;
import org.quorate.net.Heartbeats;
import org.quorate.protocol.lights.LightFile;
import org.quorate.protocol.lights.LightParts;
import org.quorate.protocol.line.Ticket;
import org.quorate.voter.casting.ClientTotals.Event;
import org.quorate.voter.casting.SiteLights.Reading;
import org.quorate.voter.visit.Answer;
import org.quorate.voter.visit.Observer;
import org.quorate.voter.visit.SealTask;
import org.quorate.voter.visit.Surroundings;
import org.quorate.voter.visit.Task;
import org.quorate.voter.visit.Try;
import org.quorate.voter.visit.Verdict;

/** Runs one task in real time. {@link MemberRequests} has its sockets and its cryptography. */
final class TaskRunner<T extends Task> implements Surroundings {
  private static final long EPOCH = System.currentTimeMillis() - System.nanoTime() / 1_000_000;

  /** A read of the lights that takes longer has failed. */
  private static final Duration LIGHTS_TIMEOUT = Duration.ofSeconds(5);

  /** Empty if she has not voted. Completing or cancelling it ends the task. */
  final CompletableFuture<Optional<Prepared>> result = new CompletableFuture<>();

  /** The time on the first ticket that she is given. */
  final CompletableFuture<Instant> greeted = new CompletableFuture<>();

  /** Completes when she has first had a ballot sealed. */
  final CompletableFuture<Boolean> sealed = new CompletableFuture<>();

  private final ClientParts parts;
  private final MemberPage page;
  private final SiteLights site;
  private final MemberRequests requests;
  private final Observer observer;
  private final Map<Try, Heartbeats> holds = new HashMap<>(2);
  private final List<Try> unsent = new ArrayList<>(1);
  private final Function<Surroundings, T> newTask;
  private @Nullable T task;
  private Consumer<HeldSession> onMark = _ -> {};
  private Cancel alarm = () -> {};

  TaskRunner(
      MemberPage page,
      SiteLights site,
      MemberRequests requests,
      Observer observer,
      Function<Surroundings, T> newTask) {
    this.parts = requests.parts();
    this.page = page;
    this.site = site;
    this.requests = requests;
    this.observer = observer;
    this.newTask = newTask;
  }

  /** {@code first} is the task's first call. */
  @SuppressWarnings("UndefinedEquals") // Futures are told apart by identity.
  TaskRunner<T> start(Consumer<T> first) {
    ClientParts.Common common = parts.common();
    common.running().add(result);
    Futures.then(
        result,
        (_, _) -> {
          common.running().remove(result);
          page.mailbox.put(this::stop);
        });
    if (common.closed().get()) {
      result.cancel(false);
    }
    tell(first);
    return this;
  }

  private void stop() {
    if (task != null) {
      task.end();
    }
    alarm.cancel();
  }

  void tell(Consumer<? super T> news) {
    page.mailbox.put(
        () -> {
          try {
            if (!result.isDone()) {
              task = task == null ? newTask.apply(this) : task;
              news.accept(task);
            }
          } catch (RuntimeException e) {
            result.completeExceptionally(e);
          }
        });
  }

  void hurry() {
    tell(_ -> requests.hurry());
  }

  void onMark(Consumer<HeldSession> listener) {
    onMark = listener;
  }

  @Override
  public void send(Try request) {
    Heartbeats hold =
        new Heartbeats(
            beat ->
                tellOf(
                    request, hers -> hers.acked(request, MemberRequests.isWorking(request, beat))));
    holds.put(request, hold);
    unsent.add(request);
    Futures.then(
        requests.make(
            request,
            hold,
            () -> reportSent(request, request.way.trips),
            () -> tellOf(request, hers -> hers.landed(request))),
        (reply, failure) ->
            tellOf(
                request,
                hers -> {
                  if (holds.remove(request) == null) {
                    return;
                  }
                  if (reply == null) {
                    result.completeExceptionally(Objects.requireNonNull(failure));
                  } else {
                    take(hers, request, reply);
                  }
                }));
  }

  /**
   * Each round trip takes a turn of her event loop, which is seconds on a starved machine. That is
   * no node's delay, and more tries would only slow the loop further. So her time starts after as
   * many turns.
   */
  private void reportSent(Try request, int turns) {
    if (turns == 0) {
      tellOf(request, _ -> {});
    } else {
      var _ = parts.network().after(Duration.ZERO, () -> reportSent(request, turns - 1));
    }
  }

  /** No news of a request comes before the news that it has left. */
  private void tellOf(Try request, Consumer<? super T> news) {
    tell(
        hers -> {
          if (unsent.remove(request)) {
            hers.sent(request);
          }
          news.accept(hers);
        });
  }

  private void take(T hers, Try request, MemberRequests.Reply reply) {
    Answer answer = reply.answer();
    Ticket ticket = reply.ticket();
    if (hers instanceof SealTask sealing) {
      if (ticket != null) {
        sealing.ticketed(ticket);
      }
      if (reply.foundNoBallot()) {
        sealing.foundNoBallot();
      }
    }
    if (answer == null) {
      hers.lost(request);
    } else {
      hers.answered(request, answer);
    }
    if (answer instanceof Answer.Sealed) {
      sealed.complete(true);
    }
  }

  @Override
  public void cancel(Try request) {
    Heartbeats hold = holds.remove(request);
    if (hold != null) {
      parts.totals().count(Event.CANCELLED);
      hold.leave();
    }
  }

  @Override
  public void readLights() {
    CompletableFuture<Reading> read =
        site.read(LightParts.fileName(parts.manifest().definition(), page.kept.place))
            .thenCompose(this::withNotices);
    if (!read.isDone()) {
      Cancel timer = parts.network().after(LIGHTS_TIMEOUT, () -> read.complete(Reading.NOTHING));
      Futures.then(read, (_, _) -> timer.cancel());
    }
    Futures.then(
        read.exceptionally(_ -> Reading.NOTHING),
        (reading, _) -> {
          Reading known = Objects.requireNonNull(reading);
          tell(hers -> hers.lightsRead(known.file(), known.siteAnswered()));
        });
  }

  /** Lights name the site's notices. She reads new ones, or no member would use an added server. */
  private CompletableFuture<Reading> withNotices(Reading reading) {
    LightFile file = reading.file();
    String tag = file == null ? "" : file.notices();
    if (tag.isEmpty() || tag.equals(parts.network().book().tag()) || !page.isNewTag(tag)) {
      return CompletableFuture.completedFuture(reading);
    }
    return site.notices()
        .thenAccept(set -> parts.network().adopt(book -> book.withAll(parts.manifest(), set)))
        .handle((_, _) -> reading);
  }

  @Override
  public void forget(int session) {
    requests.forget(session);
  }

  @Override
  public void marked(Peer sealer, int session) {
    onMark.accept(requests.held(sealer, session));
  }

  @Override
  public void made(byte[] ballot, Peer sealer) {
    result.complete(Optional.of(new Prepared.Ballot(ballot, sealer)));
  }

  @Override
  public void settled(Verdict verdict) {
    result.complete(Optional.of(new Prepared.Refused(verdict)));
  }

  @Override
  public void notVoted() {
    result.complete(Optional.empty());
  }

  @Override
  public void foundNoBallot() {
    observer.foundNoBallot();
  }

  @Override
  public void greeted(Ticket ticket) {
    observer.greeted(ticket);
    greeted.complete(Instant.ofEpochMilli(ticket.time()));
  }

  @Override
  public void delayed(Delay delay, int quote) {
    observer.delayed(delay, quote);
  }

  @Override
  public Election election() {
    return page.election;
  }

  @Override
  public long deadline() {
    return Objects.requireNonNull(parts.deadline().get()).toEpochMilli();
  }

  @Override
  public List<Integer> servers(int authority) {
    return page.servers(authority);
  }

  @Override
  public int workers(int replica) {
    return parts.network().book().publicPorts(replica).size();
  }

  @Override
  public long now() {
    return EPOCH + System.nanoTime() / 1_000_000;
  }

  @Override
  public int roundTrip() {
    return parts.roundTrip();
  }

  @Override
  public int draw(int bound) {
    return MemberPage.draw(bound);
  }

  @Override
  public void wakeAt(long time) {
    alarm.cancel();
    alarm = parts.network().after(Duration.ofMillis(time - now()), () -> tell(Task::wake));
  }
}
