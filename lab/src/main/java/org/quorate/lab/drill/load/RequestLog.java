package org.quorate.lab.drill.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.quorate.base.Futures;
import org.quorate.lab.drill.history.Spent;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.Heartbeats;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;

/** One voter's requests, from which to tell what she waited for. */
final class RequestLog {
  private static final int NEVER = Integer.MAX_VALUE;

  /** In the order of {@link Spent}. */
  private enum Cause {
    HOME,
    SILENT,
    LINE,
    SEALER,
    BOARD
  }

  private static final class Sent {
    final Endpoint to;
    final boolean isFirst;
    final boolean isPost;
    final int sentMs;
    volatile int heardMs = NEVER;
    volatile int endedMs = NEVER;

    Sent(Endpoint to, boolean isFirst, boolean isPost, int sentMs) {
      this.to = to;
      this.isFirst = isFirst;
      this.isPost = isPost;
      this.sentMs = sentMs;
    }

    Cause at(int ms) {
      if (ms < sentMs || ms >= endedMs) {
        return Cause.HOME;
      }
      if (heardMs == NEVER) {
        return Cause.SILENT;
      }
      return isFirst && ms < heardMs ? Cause.LINE : isPost ? Cause.BOARD : Cause.SEALER;
    }

    int nextChangeAfter(int ms) {
      return sentMs > ms ? sentMs : Math.min(later(heardMs, ms), later(endedMs, ms));
    }

    private static int later(int at, int ms) {
      return at > ms ? at : NEVER;
    }
  }

  private final IntSupplier clock;
  private final List<Sent> requests = new ArrayList<>();

  /** The clock gives milliseconds. */
  RequestLog(IntSupplier clock) {
    this.clock = clock;
  }

  /** The same network, whose requests are noted. */
  Network over(Network own) {
    return new ForwardingNetwork(own) {
      @Override
      public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
        Sent sent = begin(to, request.path().equals("/ballots"));
        CompletableFuture<Response> reply = super.send(to, overheard(request, sent), timeout);
        Futures.then(
            reply,
            (response, _) -> {
              if (response != null) {
                hear(sent);
              }
              sent.endedMs = clock.getAsInt();
            });
        return reply;
      }
    };
  }

  private Request overheard(Request request, Sent sent) {
    Heartbeats hers = request.hold();
    if (!hers.hearsBeats()) {
      return request;
    }
    Heartbeats passed =
        new Heartbeats(
            beat -> {
              hear(sent);
              hers.beat(beat);
            });
    hers.onLeave(passed::leave);
    return request.withHold(passed);
  }

  private void hear(Sent sent) {
    sent.heardMs = Math.min(sent.heardMs, clock.getAsInt());
  }

  private synchronized Sent begin(Endpoint to, boolean isPost) {
    boolean isFirst = true;
    for (Sent earlier : requests) {
      isFirst &= earlier.heardMs == NEVER || !earlier.to.equals(to);
    }
    requests.add(new Sent(to, isFirst, isPost, clock.getAsInt()));
    return requests.getLast();
  }

  synchronized Spent between(int fromMs, int toMs) {
    int[] ms = new int[Cause.values().length];
    Set<Endpoint> tried = new HashSet<>();
    for (int at = fromMs, next; at < toMs; at = next) {
      int cause = 0;
      next = toMs;
      for (Sent sent : requests) {
        Cause its = sent.at(at);
        if (its != Cause.HOME) {
          tried.add(sent.to);
        }
        cause = Math.max(cause, index(its));
        next = Math.min(next, sent.nextChangeAfter(at));
      }
      ms[cause] += next - at;
    }
    return new Spent(ms[0], ms[1], ms[2], ms[3], ms[4], tried.size());
  }

  @SuppressWarnings("EnumOrdinal") // The order is the rank.
  private static int index(Cause cause) {
    return cause.ordinal();
  }
}
