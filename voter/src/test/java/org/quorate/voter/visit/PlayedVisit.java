package org.quorate.voter.visit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.protocol.lights.LightFile;
import org.quorate.protocol.lights.LightView;
import org.quorate.protocol.line.Ticket;

/**
 * One member's page in virtual time, among {@link PlayedNodes}. Whatever a test plays, it checks
 * that she makes one ballot at most, only after Cast and with the answers that she cast, that masks
 * serve one commit, and that a task which has ended leaves no request or session behind.
 */
final class PlayedVisit implements Surroundings {
  static final long EPOCH = 1_800_000_000_000L;
  static final int ROUND_TRIP = 60;
  static final int GRACE = 300_000;
  static final boolean[] YES = {true};
  static final boolean[] NO = {false};

  record Sent(long at, Try request) {}

  private record Event(long at, long number, Runnable action) {}

  final PlayedNodes nodes;
  final PlayedSite site;
  final VisitTrace trace = new VisitTrace();
  final List<Sent> sent = new ArrayList<>();
  final Set<Try> open = new LinkedHashSet<>();
  final List<Delay> told = new ArrayList<>();
  final List<Integer> marks = new ArrayList<>();

  /** Takes each request in place of the nodes. */
  Consumer<Try> receiver;

  long time;
  long clockError;
  int alarmsLateBy;
  int ballotBytes = 3_000;
  int lightReads;
  boolean isOffline;
  boolean isChecked;

  /** The deadline in her manifest, if the nodes' is a later one. */
  long firstDeadline = Long.MAX_VALUE;

  long madeAt = -1;
  long endedAt = -1;
  @Nullable Peer sealer;
  @Nullable Verdict verdict;

  /** The authorities whose slots her ballot has in escrow. */
  List<Integer> escrowed = List.of();

  private final SplittableRandom dice;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::number));
  private final Set<Integer> sessions = new HashSet<>();
  private final Map<Integer, boolean[]> committed = new HashMap<>();
  private final Kept kept;
  private LightView lights;
  private @Nullable Task task;
  private boolean @Nullable [] cast;
  private long numbered;
  private long alarm;

  PlayedVisit(long seed) {
    dice = new SplittableRandom(seed);
    nodes = new PlayedNodes(this, dice.split());
    site = new PlayedSite(nodes);
    receiver = nodes::receive;
    kept = new Kept(election(), this::draw);
    lights = newLights();
  }

  /** Her first try goes to this authority, and her next ones to the others in turn. */
  PlayedVisit inOrderFrom(int authority) {
    for (int i = 6; i >= 0; i--) {
      kept.preferSealer(1 + (authority - 1 + i) % 7);
    }
    return this;
  }

  void arrive() {
    sessions.clear();
    committed.clear();
    nodes.fresh.clear();
    begin("arrive", _ -> new SealTask(this, kept, lights)).wake();
  }

  /** She comes, and presses Cast at once. */
  void castAtOnce() {
    arrive();
    cast(YES);
  }

  /** She comes now, reads, is near the end 2 s before her review, and reviews until Cast. */
  void readAndCast(int reading, int review) {
    arrive();
    after(Math.max(0, reading - 2_000), this::nearEnd);
    after(reading, () -> review(YES));
    after(reading + review, () -> cast(YES));
  }

  void nearEnd() {
    act("near-end", SealTask::nearEnd);
  }

  void review(boolean[] answers) {
    act("review " + answers[0], hers -> hers.review(answers));
  }

  void check(boolean[] answers) {
    act("check " + answers[0], hers -> hers.check(answers));
  }

  void cast(boolean[] answers) {
    cast = cast == null ? answers : cast;
    act("cast " + answers[0], hers -> hers.cast(answers));
  }

  void pressLookUp() {
    act("button", SealTask::lookUp);
  }

  void postThrough(@Nullable Peer first) {
    begin(
            "post " + (first == null ? "saved" : VisitTrace.of(first)),
            _ -> PostTask.through(this, kept, lights, ballotBytes, first))
        .wake();
  }

  void postTo(int replica) {
    begin("post-to " + replica, _ -> PostTask.direct(this, kept, lights, ballotBytes, replica))
        .wake();
  }

  void lookUp(int replica) {
    begin("look-up " + replica, _ -> PostTask.lookUp(this, kept, lights, replica)).wake();
  }

  /** The page is closed. Only what she keeps is left. */
  void leave() {
    tell("leave", Task::end);
    task = null;
    expect(open.isEmpty(), "a request is left open");
    nodes.hangUp();
    lights = newLights();
  }

  /** She posts her saved ballot again, or casts again at once if she has none. */
  void reload() {
    if (endedAt < 0) {
      leave();
      if (madeAt < 0) {
        castAtOnce();
      } else {
        postThrough(null);
      }
    }
  }

  void comeOnline() {
    isOffline = false;
    tell("online", Task::online);
  }

  void after(long delay, Runnable action) {
    events.add(new Event(time + delay, numbered++, action));
  }

  void pass(long ms) {
    long end = time + ms;
    runUntil(() -> false, end);
    time = end;
  }

  /** Plays until her task has ended for good, which it must by that time. */
  void finishBy(long limit, Object what) {
    awaitBy(() -> endedAt >= 0, limit, what);
  }

  void awaitBy(BooleanSupplier condition, long limit, Object what) {
    runUntil(condition, limit);
    expect(condition.getAsBoolean(), what + ": not by " + limit + " ms");
  }

  /** Traces are made without JUnit on the class path. */
  private void expect(boolean holds, String failure) {
    if (!holds) {
      throw new AssertionError(failure + "\n" + trace.tail());
    }
  }

  private void runUntil(BooleanSupplier condition, long limit) {
    while (!condition.getAsBoolean() && !events.isEmpty() && events.element().at <= limit) {
      Event next = events.remove();
      time = next.at;
      next.action.run();
    }
  }

  long count(Predicate<Try> which) {
    return sent.stream().map(Sent::request).filter(which).count();
  }

  long count(Class<? extends Ask> kind) {
    return count(request -> kind.isInstance(request.ask));
  }

  Try last() {
    return sent.getLast().request;
  }

  boolean awaits(Try request) {
    return open.contains(request);
  }

  void ack(Try request, boolean working) {
    if (awaits(request)) {
      tell("ack " + trace.number(request) + " " + working, hers -> hers.acked(request, working));
    }
  }

  void lose(Try request) {
    if (open.remove(request)) {
      tell("lost " + trace.number(request), hers -> hers.lost(request));
    }
  }

  void answer(Try request, Answer answer) {
    if (!awaits(request)) {
      return;
    }
    tell("landed " + trace.number(request), hers -> hers.landed(request));
    open.remove(request);
    if (answer instanceof Answer.Greeted greeting) {
      ticket(greeting.ticket());
    } else if (answer instanceof Answer.Masks masks) {
      int session =
          request.ask instanceof Ask.Open it ? it.session() : ((Ask.Fetch) request.ask).session();
      nodes.fresh.computeIfAbsent(session, _ -> new HashSet<>()).addAll(masks.reports().keySet());
      if (request.ask instanceof Ask.Open it && it.ticket() == null) {
        ticket(new Ticket(request.to.number(), EPOCH + nodes.ticketTime(), new byte[0]));
      }
    }
    boolean isOk = answer instanceof Answer.Greeted || answer instanceof Answer.Masks;
    if (isOk
        && request.looksUp
        && !nodes.isStalled()
        && nodes.isHonest(request.to.number(), time)) {
      act("no-ballot", SealTask::foundNoBallot);
    }
    tell(
        "answer " + trace.number(request) + " " + VisitTrace.of(answer),
        hers -> hers.answered(request, answer));
  }

  private void ticket(Ticket ticket) {
    act("ticket " + VisitTrace.of(ticket), hers -> hers.ticketed(ticket));
  }

  private Task begin(String event, Function<Surroundings, Task> newTask) {
    trace.event(now(), event);
    Task made = newTask.apply(this);
    task = made;
    return made;
  }

  private void act(String event, Consumer<SealTask> action) {
    if (task instanceof SealTask sealing) {
      tell(event, _ -> action.accept(sealing));
    }
  }

  private void tell(String event, Consumer<Task> news) {
    if (task != null) {
      trace.event(now(), event);
      news.accept(task);
    }
  }

  /** Runs it later, unless her task has ended by then. */
  private void later(long delay, Runnable action) {
    Task asker = task;
    after(
        delay,
        () -> {
          if (Objects.equals(asker, task)) {
            action.run();
          }
        });
  }

  private LightView newLights() {
    return new LightView(election().threshold(), kept.place, this::servers);
  }

  @Override
  public void send(Try request) {
    trace.sends(request);
    if (request.ask instanceof Ask.Open it) {
      expect(sessions.add(it.session()), "a session is opened twice");
    } else if (request.ask instanceof Ask.Commit it) {
      expect(sessions.contains(it.session()), "a commit has no session");
      expect(committed.put(it.session(), it.answers()) == null, "masks serve two commits");
    }
    sent.add(new Sent(time, request));
    open.add(request);
    expect(sent.size() < 20_000, "she never rests");
    after(
        0,
        () -> {
          if (awaits(request)) {
            tell("sent " + trace.number(request), hers -> hers.sent(request));
            receiver.accept(request);
          }
        });
  }

  @Override
  public void cancel(Try request) {
    trace.action("cancel " + trace.number(request));
    open.remove(request);
  }

  @Override
  public void forget(int session) {
    trace.action("forget " + session);
    sessions.remove(session);
  }

  @Override
  public void readLights() {
    trace.action("read-lights");
    lightReads++;
    boolean fails = isOffline || site.serves == PlayedSite.Serves.HANGS;
    later(
        isOffline ? 1 : fails ? 5_000 : ROUND_TRIP,
        () -> {
          LightFile file = fails ? null : site.file(time);
          tell("lights " + trace.of(file, !fails), hers -> hers.lightsRead(file, !fails));
        });
  }

  @Override
  public void wakeAt(long at) {
    trace.action("alarm " + VisitTrace.time(at));
    long own = ++alarm;
    later(
        Math.max(0, at - now()) + alarmsLateBy,
        () -> {
          if (own == alarm) {
            tell("wake", Task::wake);
          }
        });
  }

  @Override
  public void marked(Peer at, int session) {
    trace.action("mark " + session);
    marks.add(session);
  }

  @Override
  public void made(byte[] ballot, Peer at) {
    trace.action("made " + ballot[0] + " " + VisitTrace.of(at));
    expect(madeAt < 0, "a second ballot");
    expect(
        cast != null && Arrays.equals(cast, committed.get(ballot[0] & 0xff)), "not what she cast");
    Set<Integer> fresh = nodes.fresh.getOrDefault(ballot[0] & 0xff, Set.of());
    escrowed = PlayedNodes.AUTHORITIES.stream().filter(j -> !fresh.contains(j)).toList();
    madeAt = time;
    sealer = at;
    taskEnded();
    later(0, () -> postThrough(at));
  }

  @Override
  public void settled(Verdict given) {
    trace.action("settled " + VisitTrace.of(given));
    verdict = given;
    endedAt = time;
    taskEnded();
  }

  @Override
  public void notVoted() {
    trace.action("not-voted");
    endedAt = time;
    taskEnded();
  }

  private void taskEnded() {
    expect(open.isEmpty(), "a request is left open");
    expect(sessions.isEmpty(), "a session keeps its secrets");
    task = null;
  }

  @Override
  public void foundNoBallot() {
    trace.action("checked");
    isChecked = true;
  }

  @Override
  public void delayed(Delay delay, int quote) {
    trace.action("delayed " + delay + " " + quote);
    told.add(delay);
  }

  @Override
  public Election election() {
    return new Election(7, 4, 3, 10, 3, EPOCH + nodes.opens, GRACE);
  }

  @Override
  public long deadline() {
    return EPOCH + Math.min(firstDeadline, nodes.deadline);
  }

  @Override
  public List<Integer> servers(int authority) {
    return IntStream.rangeClosed(1, nodes.servers(authority)).boxed().toList();
  }

  @Override
  public int workers(int replica) {
    return nodes.workersEach;
  }

  @Override
  public long now() {
    return EPOCH + time + clockError;
  }

  @Override
  public int roundTrip() {
    return ROUND_TRIP;
  }

  @Override
  public int draw(int bound) {
    int value = dice.nextInt(bound);
    trace.action("draw " + bound + " " + value);
    return value;
  }
}
