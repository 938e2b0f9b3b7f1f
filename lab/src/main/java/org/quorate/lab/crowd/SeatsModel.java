package org.quorate.lab.crowd;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.authority.lights.Calling;
import org.quorate.authority.line.AwaitedPosts;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.protocol.lights.Light;
import org.quorate.protocol.line.Ticket;
import org.quorate.voter.member.Answer;
import org.quorate.voter.member.Ask;

/** The new front door: seats, the line before the handshake, and the server's light. */
final class SeatsModel implements ServerDoor {
  private static final int IDLE_OVER_TICKS = 20;
  private static final int LINE_AFTER = 250;
  private static final int RENEWED = 500;
  private static final double QUIET = 0.5;

  /** Its latest, if it has one. */
  @Nullable Light light;

  private final Crowd crowd;
  private final Server server;
  private final SeatedPort port;
  private final Calling calling;
  private final AwaitedPosts posts = new AwaitedPosts();
  private final Queue<HeldCall> opens = new ArrayDeque<>();
  private long admitsBefore = Long.MAX_VALUE;
  private long keptAtHome;
  private long signedAt = -RENEWED;
  private double usedBefore;
  private double idle;
  private boolean isBusy;

  SeatsModel(Crowd crowd, Server server) {
    this.crowd = crowd;
    this.server = server;
    port = new SeatedPort(crowd, server.machine, server::serve);
    calling = new Calling(server.self.number(), Crowd.SIZES.authorities(), Crowd.SIZES.threshold());
    if (crowd.now() == 0) {
      // The first servers have been running, idle, since before the run.
      IntStream.rangeClosed(1, Crowd.SIZES.authorities()).forEach(j -> calling.hearStarting(j, 0));
      light = rosy();
    }
  }

  @Override
  public Port port() {
    return port;
  }

  @Override
  public void arrived(HeldCall call) {
    if (call.question instanceof Ask.Post) {
      call.ack(crowd.board.isReached());
    } else if (call.question instanceof Ask.Open open && !open.ahead()) {
      call.ack(!server.links.isCutOff());
    }
    call.hasWaited = call.connection.hasSeat;
    call.connection.hasSeat = false;
  }

  /** Only an open that is not its connection's first request waits for its seat. */
  @Override
  public void seat(HeldCall call, Runnable queue) {
    if (call.question instanceof Ask.Open open && !call.hasWaited) {
      Consumer<Runnable> take =
          begun -> {
            begun.run();
            hold(call);
            queue.run();
          };
      call.onLeave =
          port.join(call.voter(), !open.ahead(), take, () -> call.answer(HeldCall.FAILED));
      return;
    }
    if (!(call.question instanceof Ask.Fetch)) {
      hold(call);
    }
    queue.run();
  }

  private void hold(HeldCall call) {
    port.seats.hold();
    call.freeSeat =
        () -> {
          call.freeSeat = () -> {};
          port.seats.release();
        };
  }

  @Override
  public void enter(HeldCall call, Ask.Open open) {
    Ticket ticket = open.ticket();
    if (Math.min(call.arrival, ticket == null ? call.arrival : ticket.time()) >= admitsBefore) {
      call.answer(new Answer.OutOfHours(false));
    } else {
      opens.add(call);
    }
  }

  @Override
  public int ridersCost(HeldCall call, Ask.Open open) {
    return (open.ticket() == null ? Costs.TICKET : 0) + (call.request.looksUp() ? Costs.BOARD : 0);
  }

  @Override
  public int admissible(int most) {
    return Math.min(most, opens.size());
  }

  @Override
  public List<HeldCall> admit(int most) {
    List<HeldCall> admitted = new ArrayList<>();
    for (int left = admissible(most); left > 0; left--) {
      HeldCall call = opens.remove();
      if (!call.left) {
        call.freeSeat.run();
        port.seats.hold();
        admitted.add(call);
      }
    }
    return admitted;
  }

  @Override
  public void masked() {
    port.seats.release();
    port.seats.served(crowd.now());
  }

  @Override
  public void stepped(HeldCall call) {}

  @Override
  public void posting(int now) {
    posts.posting(now);
  }

  @Override
  public void posted(int since, boolean answered) {
    posts.posted(since, answered, crowd.now());
  }

  @Override
  public boolean isBoardStalled() {
    return posts.isBoardStalled(crowd.now());
  }

  @Override
  public boolean hasLine() {
    return port.longestWait() + (opens.isEmpty() ? 0 : crowd.now() - opens.element().cameAt)
        >= LINE_AFTER;
  }

  @Override
  public boolean looksUpAtHello() {
    return true;
  }

  @Override
  public boolean hangsUpOnReaders() {
    return port.open > port.limit / 4;
  }

  @Override
  public long turnedAway() {
    return port.keptWaiting + port.shed + keptAtHome;
  }

  @Override
  public void admitBefore(long time) {
    admitsBefore = time;
  }

  @Override
  public List<HeldCall> drain() {
    List<HeldCall> all = List.copyOf(opens);
    opens.clear();
    return all;
  }

  @Override
  public Runnable tell(ServerDoor other) {
    Light shown = light;
    Calling theirs = ((SeatsModel) other).calling;
    int self = server.self.number();
    return shown == null
        ? () -> theirs.hearStarting(self, crowd.now())
        : () -> theirs.hear(self, shown, crowd.now());
  }

  @Override
  public void tick() {
    int now = crowd.now();
    idle += (server.idleShare() - idle) / IDLE_OVER_TICKS;
    port.seats.setIdle(idle);
    port.seats.setLatePosts(posts.late(now));
    int line = port.waitMs();
    calling.advance(line, line == 0 && !isBusy, now);
    List<Integer> silent = server.links.silent();
    if (now - signedAt < RENEWED && (light == null || light.silent().equals(silent))) {
      return;
    }
    Processor machine = server.machine;
    isBusy = machine.used - usedBefore >= QUIET * machine.cores * machine.pace() * (now - signedAt);
    usedBefore = machine.used;
    signedAt = now;
    keptAtHome += calling.hasBegun() && calling.behind() > 0 ? 1 : 0;
    if (server.lie() != AuthorityLie.NONE) {
      light = rosy();
    } else if (calling.hasBegun()) {
      light = light(line, calling.behind(), posts.boardMs(now), silent, line == 0 && !isBusy);
    }
  }

  /** Liars claim to be idle. */
  private Light rosy() {
    return light(0, 0, 0, List.of(), true);
  }

  private Light light(int line, int behind, int board, List<Integer> silent, boolean quiet) {
    Peer self = server.self;
    return new Light(
        self.number(),
        self.index() + 1,
        crowd.now(),
        line,
        behind,
        board,
        silent,
        crowd.setting.deadline,
        server.knowsClose,
        quiet);
  }
}
