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
import org.quorate.authority.line.RepeatedAcks;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.net.admission.WaitingLine;
import org.quorate.protocol.lights.Light;
import org.quorate.protocol.line.Ticket;
import org.quorate.voter.visit.Answer;
import org.quorate.voter.visit.Ask;

/** The front door: seats, the line before the handshake, and the server's light. */
final class SeatsModel {
  private static final int IDLE_OVER_TICKS = 20;
  private static final int LINE_AFTER = 250;
  private static final int IN_HAND = 1_000;
  private static final int RENEWED = 500;
  private static final double IDLE = 1 / 3.0;

  /** Its latest, if it has one. */
  @Nullable Light light;

  private final Crowd crowd;
  private final Server server;
  private final Port port;
  private final PortLine line;
  private final Calling calling;
  private final AwaitedPosts posts = new AwaitedPosts();
  private final RepeatedAcks<HeldCall> acks = new RepeatedAcks<>();
  private final Queue<HeldCall> opens = new ArrayDeque<>();
  private final Queue<HeldCall> inHand = new ArrayDeque<>();
  private long admitsBefore = Long.MAX_VALUE;
  private long keptAtHome;
  private long signedAt = -RENEWED;
  private double usedBefore;
  private double idle;
  private boolean isBusy;

  /** What it told its peers with its latest light. */
  private boolean saidIdle = true;

  SeatsModel(Crowd crowd, Server server) {
    this.crowd = crowd;
    this.server = server;
    port = server.port;
    line = port.line;
    calling = new Calling(server.self.number(), Crowd.SIZES.authorities(), Crowd.SIZES.threshold());
    if (crowd.now() == 0) {
      // The first servers have been running, idle, since before the run.
      IntStream.rangeClosed(1, Crowd.SIZES.authorities()).forEach(j -> calling.hearStarting(j, 0));
      light = rosy();
    }
  }

  /** A request has come, and may get its ack. */
  void arrived(HeldCall call) {
    if (call.ask instanceof Ask.Post) {
      call.ack(crowd.board.isReached());
      acks.add(call, crowd.now());
    } else if (!call.connection.wentAhead) {
      ackIfOpen(call);
    }
    if (server.knowsClose) {
      line.seats.served(crowd.now());
    }
    call.hasWaited = call.connection.hasSeat;
    call.isAckedInTurn = call.connection.wentAhead;
    call.connection.hasSeat = false;
    call.connection.wentAhead = false;
  }

  private void ackIfOpen(HeldCall call) {
    if (call.ask instanceof Ask.Open open && !open.ahead()) {
      call.ack(!server.links.isCutOff());
    }
  }

  /** Only an open that is not its connection's first request waits for its seat. */
  void seat(HeldCall call, Runnable queue) {
    if (call.ask instanceof Ask.Open open && !call.hasWaited) {
      Consumer<Runnable> take =
          begun -> {
            begun.run();
            if (call.isAckedInTurn) {
              ackIfOpen(call);
            }
            hold(call);
            queue.run();
          };
      call.onLeave =
          line.join(call.voter(), !open.ahead(), take, () -> call.answer(HeldCall.FAILED));
      return;
    }
    if (!(call.ask instanceof Ask.Fetch)) {
      hold(call);
    }
    queue.run();
  }

  private void hold(HeldCall call) {
    line.seats.hold();
    call.freeSeat =
        () -> {
          call.freeSeat = () -> {};
          line.seats.release();
        };
  }

  /** Her open is authentic. */
  void enter(HeldCall call, Ask.Open open) {
    Ticket ticket = open.ticket();
    if (Math.min(call.arrival, ticket == null ? call.arrival : ticket.time()) >= admitsBefore) {
      call.answer(new Answer.OutOfHours(false));
    } else {
      opens.add(call);
    }
  }

  /** Microseconds for what rides on the answer to that open. */
  int ridersCost(HeldCall call, Ask.Open open) {
    return (open.ticket() == null ? Costs.TICKET : 0) + (call.request.looksUp() ? Costs.BOARD : 0);
  }

  int admissible(int most) {
    return Math.min(most, opens.size());
  }

  List<HeldCall> admit(int most) {
    List<HeldCall> admitted = new ArrayList<>();
    for (int left = admissible(most); left > 0; left--) {
      HeldCall call = opens.remove();
      if (!call.left) {
        call.freeSeat.run();
        line.seats.hold();
        admitted.add(call);
        inHand.add(call);
      }
    }
    return admitted;
  }

  /** A session that it let in has the masks that a ballot needs. */
  void masked() {
    line.seats.release();
    line.seats.served(crowd.now());
  }

  void posting(int now) {
    posts.posting(now);
  }

  void posted(int since, boolean answered) {
    posts.posted(since, answered, crowd.now());
  }

  boolean isBoardStalled() {
    return posts.isBoardStalled(crowd.now());
  }

  boolean hasLine() {
    return line.longestWait() + (opens.isEmpty() ? 0 : crowd.now() - opens.element().cameAt)
        >= LINE_AFTER;
  }

  boolean hangsUpOnReaders() {
    return port.open > port.limit / 4;
  }

  /** A count that grows whenever it may have kept a member from coming in time. */
  long turnedAway() {
    return line.keptWaiting + port.shed + keptAtHome;
  }

  /** From now on it lets in only those who came before this time. */
  void admitBefore(long time) {
    admitsBefore = time;
  }

  /** Takes out the opens that await a round. */
  List<HeldCall> drain() {
    List<HeldCall> all = List.copyOf(opens);
    opens.clear();
    return all;
  }

  /** It is answering that server's frame. This gives what runs there when the answer arrives. */
  Runnable tell(SeatsModel other) {
    Light shown = light;
    boolean isIdle = saidIdle;
    Calling theirs = other.calling;
    int self = server.self.number();
    return shown == null
        ? () -> theirs.hearStarting(self, crowd.now())
        : () -> theirs.hear(self, shown, isIdle, crowd.now());
  }

  void tick() {
    int now = crowd.now();
    acks.takeDue(post -> !post.isOver(), now).forEach(post -> post.ack(crowd.board.isReached()));
    idle += (server.idleShare() - idle) / IDLE_OVER_TICKS;
    line.seats.setIdle(idle);
    line.seats.setLatePosts(posts.late(now));
    while (!inHand.isEmpty() && inHand.element().isOver()) {
      inHand.remove();
    }
    int inside = inHand.isEmpty() ? 0 : Math.max(0, now - inHand.element().cameAt - IN_HAND);
    int wait = Math.min(line.waitMs() + inside, WaitingLine.LONGEST);
    calling.advance(wait, wait == 0 && !isBusy, now);
    List<Integer> silent = server.links.silent();
    if (now - signedAt < RENEWED && (light == null || light.silent().equals(silent))) {
      return;
    }
    Processor machine = server.machine;
    isBusy = machine.used - usedBefore >= IDLE * machine.cores * machine.pace() * (now - signedAt);
    usedBefore = machine.used;
    signedAt = now;
    keptAtHome += calling.hasBegun() && calling.behind() > 0 ? 1 : 0;
    saidIdle = server.lie() != AuthorityLie.NONE || (wait == 0 && !isBusy);
    if (server.lie() != AuthorityLie.NONE) {
      light = rosy();
    } else if (calling.hasBegun()) {
      light =
          light(
              wait, calling.behind(), posts.boardMs(now), silent, saidIdle && line.hasFewCallers());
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
