package org.quorate.voter.member;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.protocol.line.Beat;
import org.quorate.voter.member.escrow.EscrowRule;

/**
 * One member among {@link TracedNodes}, in virtual time. It writes down each event that she is
 * given, and under it all that she does. testdata/traces/README.md has the format.
 */
final class Trace implements World {
  private static final int GRACE = 10_000;
  private static final int MAX_EVENTS = 160;
  private static final long START = 1_000_000;
  private static final List<Sizes> SIZES =
      List.of(new Sizes(7, 4, 3, 10, 3), new Sizes(7, 4, 3, 4, 1), new Sizes(4, 2, 1, 4, 1));

  private record Due(long at, int order, Runnable event) {}

  private final StringBuilder text = new StringBuilder();
  private final Queue<Due> due =
      new PriorityQueue<>(Comparator.comparingLong(Due::at).thenComparingInt(Due::order));
  private final Map<Ask, Integer> live = new HashMap<>();
  private final Standing standing = new Standing();
  private final Random dice;
  private final Sizes sizes;
  private final TracedNodes nodes;
  private final int member;
  private final int roundTrip;
  private final long opens;
  private final long votingEnds;

  private Errand<?> errand;
  private long now = START;
  private int servers;
  private int orders;
  private int asks;
  private int alarms;
  private int events;

  private Trace(int seed) {

    dice = new Random(new Random(seed).nextLong());
    sizes = SIZES.get(seed % SIZES.size());
    nodes = new TracedNodes(this, dice, seed);
    member = dice.nextInt(1000);
    roundTrip = List.of(0, 0, 150, 3000).get(dice.nextInt(4));
    votingEnds = START + (dice.nextBoolean() ? 20_000 : 10_000_000);
    opens = START + (seed % 4 == 0 ? 3_000 : -500_000);
    servers = 1 + dice.nextInt(2);
    event("rule", "escrow");
    event("sizes", sizes.authorities(), sizes.threshold(), sizes.maxAbsent());
    event("board", sizes.replicas(), sizes.faults());
    event("member", member, roundTrip, votingEnds, deadline(), opens, ballotBytes());
    event("servers", servers);
    errand =
        seed % 5 == 4
            ? askBoard(dice.nextBoolean())
            : seed % 7 == 0 ? postThrough(anyCarriers()) : arrive();
  }

  static String of(int seed) {
    Trace trace = new Trace(seed);
    trace.wake();
    while (trace.events < MAX_EVENTS && !trace.due.isEmpty()) {
      Due next = trace.due.remove();
      trace.now = next.at;
      next.event.run();
    }
    return trace.text.toString();
  }

  private BallotMaker arrive() {
    event("arrive");
    MaskRule rule = new EscrowRule(this, member);
    BallotMaker maker = new BallotMaker(this, standing, member, List.of(), rule);
    int wait = 0;
    for (int reviews = dice.nextInt(6); reviews >= 0; reviews--) {
      boolean cast = reviews == 0;
      boolean[] answers = {dice.nextBoolean()};
      wait += dice.nextInt(2500);
      whileAt(
          maker,
          wait,
          () -> {
            event(cast ? "cast" : "review", answers[0]);
            if (cast) {
              maker.cast(answers);
            } else {
              maker.review(answers);
            }
          });
    }
    if (dice.nextInt(4) == 0) {
      whileAt(maker, dice.nextInt(20_000), this::reload);
    }
    return maker;
  }

  private void reload() {
    event("leave");
    errand.end();
    errand = arrive();
    wake();
  }

  private Posting askBoard(boolean post) {
    int replica = 1 + dice.nextInt(sizes.replicas());
    event(post ? "post" : "look-up", replica);
    return post
        ? Posting.direct(this, standing, member, replica)
        : Posting.lookUp(this, standing, member, replica);
  }

  private Carriers anyCarriers() {
    return new Carriers(
        Peer.server(1, 0),
        60,
        110,
        List.of(Peer.server(2, 0), Peer.server(3, 0), Peer.server(4, 0)));
  }

  private Posting postThrough(Carriers carriers) {
    event("post-through", words(carriers));
    return Posting.through(this, standing, member, carriers);
  }

  private void wake() {
    event("wake");
    errand.wake();
  }

  private void whileAt(Errand<?> hers, long wait, Runnable event) {
    after(
        wait,
        () -> {
          if (hers.equals(errand)) {
            event.run();
          }
        });
  }

  private void after(long wait, Runnable event) {
    due.add(new Due(now + wait, orders++, event));
  }

  /** Something that happens to a request, unless she has cancelled it by then. */
  void whileLive(Ask ask, long wait, Runnable event) {
    after(
        wait,
        () -> {
          if (live.containsKey(ask)) {
            event.run();
          }
        });
  }

  void addServer() {
    event("servers", ++servers);
  }

  void beat(Ask ask, Beat beat) {
    event("beat", number(ask), words(beat));
    errand.beat(ask, beat);
  }

  void vouch(Ask ask, Set<Integer> authorities) {
    event("vouched", number(ask), set(authorities));
    errand.vouched(ask, authorities);
  }

  void answer(Ask ask, Answer answer) {
    event("landed", number(ask));
    errand.landed(ask);
    whileLive(
        ask,
        dice.nextInt(400),
        () -> {
          event("answer", number(ask), words(answer));
          live.remove(ask);
          errand.answered(ask, answer);
        });
  }

  @Override
  public void send(Ask ask) {
    live.put(ask, ++asks);
    act("ask", asks, words(ask.to), words(ask.question));
    whileLive(
        ask,
        dice.nextInt(20),
        () -> {
          event("sent", number(ask));
          errand.sent(ask);
          nodes.serve(ask);
        });
  }

  @Override
  public void cancel(Ask ask) {
    if (live.containsKey(ask)) {
      act("cancel", number(ask));
      live.remove(ask);
    }
  }

  @Override
  public void wakeAt(long time) {
    act("alarm", time);
    int alarm = ++alarms;
    long asleep = dice.nextInt(30) == 0 ? dice.nextInt(20_000) : 0;
    whileAt(
        errand,
        time - now + asleep,
        () -> {
          if (alarm == alarms) {
            wake();
          }
        });
  }

  @Override
  public RandomGenerator random() {
    return new RandomGenerator() {
      @Override
      public long nextLong() {
        throw new UnsupportedOperationException("the page draws only below a bound");
      }

      @Override
      public long nextLong(long bound) {
        return nextInt(Math.toIntExact(bound));
      }

      @Override
      public int nextInt(int bound) {
        int drawn = dice.nextInt(bound);
        act("draw", bound, drawn);
        return drawn;
      }
    };
  }

  @Override
  public void forget(int session) {
    act("forget", session);
  }

  @Override
  public void delayed(Delay delay, int quote) {
    act("delayed", delay, quote);
  }

  @Override
  public void made(byte[] ballot, Carriers carriers) {
    act("made", words(carriers));
    due.clear();
    after(
        10,
        () -> {
          errand = postThrough(carriers);
          wake();
        });
  }

  @Override
  public void settled(Verdict verdict) {
    act("settled", name(verdict));
    due.clear();
  }

  @Override
  public void notVoted() {
    act("not-voted");
    due.clear();
  }

  @Override
  public Sizes sizes() {
    return sizes;
  }

  @Override
  public long now() {
    return now;
  }

  @Override
  public int ballotBytes() {
    return member % 3 == 0 ? 40_000 : 1_000;
  }

  @Override
  public int roundTrip() {
    return roundTrip;
  }

  @Override
  public long deadline() {
    return votingEnds - GRACE;
  }

  @Override
  public long votingEnds() {
    return votingEnds;
  }

  @Override
  public int servers(int authority) {
    return servers;
  }

  @Override
  public int workers(int replica) {
    return replica;
  }

  @Override
  public long opens() {
    return opens;
  }

  private int number(Ask ask) {
    return live.getOrDefault(ask, 0);
  }

  private void event(Object... words) {
    events++;
    text.append(now).append(' ').append(line(words)).append('\n');
  }

  private void act(Object... words) {
    text.append("  ").append(line(words)).append('\n');
  }

  private static String line(Object... words) {
    return Stream.of(words).map(String::valueOf).collect(Collectors.joining(" ")).strip();
  }

  private static String words(Object value) {
    return switch (value) {
      case Peer peer -> line(peer.isAuthority() ? "server" : "worker", peer.number(), peer.index());
      case Carriers(Peer sealer, int trip, int beatsWithin, List<Peer> others) ->
          line(
              trip,
              beatsWithin,
              line(
                  Stream.concat(Stream.of(sealer), others.stream())
                      .map(peer -> "[" + peer.number() + "," + peer.index() + "]")
                      .toArray()));
      case Beat beat -> line(beat.cause(), beat.quote(), beat.returnIn());
      default -> line(name(value), fields(value));
    };
  }

  private static String fields(Object value) {
    return switch (value) {
      case Ask.Hello hello -> line(hello.lookUp());
      case Ask.Open(int session, var without, var ticket, boolean ahead) ->
          line(session, set(without), ticket == null ? "none" : ticket.time(), ahead);
      case Ask.Fetch fetch -> line(fetch.session(), set(fetch.wanted()));
      case Ask.Commit commit -> line(commit.session(), commit.answers()[0], commit.ahead());
      case Ask.Respond respond -> line(respond.session(), respond.ahead());
      case Answer.ComeBack away -> words(away.beat());
      case Answer.Settled settled -> name(settled.verdict());
      case Answer.Refused refused -> name(refused.verdict());
      case Answer.Greeted greeted ->
          line(greeted.ticket().time(), set(greeted.silent()), greeted.crowded());
      case Answer.WrongMasks wrong -> set(wrong.liars());
      case Answer.Masks masks ->
          line(
              set(masks.liars()),
              set(masks.unopened()),
              set(masks.standby()),
              line(
                  new TreeMap<>(masks.reports())
                      .entrySet().stream()
                          .map(note -> note.getKey() + set(note.getValue()))
                          .toArray()));
      default -> "";
    };
  }

  private static String set(Collection<Integer> numbers) {
    return numbers.stream()
        .sorted()
        .map(String::valueOf)
        .collect(Collectors.joining(",", "[", "]"));
  }

  /** As in "come-back". */
  private static String name(Object value) {
    return value
        .getClass()
        .getSimpleName()
        .replaceAll("\\B([A-Z])", "-$1")
        .toLowerCase(Locale.ROOT);
  }
}
