package org.quorate.client.orders;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import org.quorate.base.Futures;
import org.quorate.client.addresses.Directory;
import org.quorate.client.reading.BoardQuery;
import org.quorate.net.Endpoint;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Definition;
import org.quorate.tlog.Receipt;

/** Posts an amendment until the log holds it, or never can. */
public record AmendmentPost(BoardQuery board, byte[] entry) {
  /** One replica gets this long, before all are asked. */
  private static final Duration FIRST_TRY = Duration.ofSeconds(1);

  /**
   * The replicas have logged as many revocations, or departures from her section, as they ever
   * take.
   */
  public static final class LimitReached extends IllegalStateException {
    LimitReached() {
      super("the board takes no more revocations without a new code");
    }
  }

  /** An answer is a position in the log, or one of these. */
  private static final long KEPT_OUT = 0;

  private static final long OVER_LIMIT = -1;

  /**
   * Returns true on a receipt, and false once f + 1 replicas say that the log keeps it out for
   * good.
   *
   * @throws IOException if neither comes in time; it may still be logged
   * @throws LimitReached if that is why they keep it out
   */
  public boolean send(Duration patience) throws IOException {
    return place(patience) > 0;
  }

  /** The same, with its position in the log for true, and 0 for false. */
  public long place(Duration patience) throws IOException {
    Definition definition = board.manifest().definition();
    Request post = Request.post("/amendments", entry);
    long atOnce = firstAnswer(definition, post);
    if (atOnce > 0) {
      return atOnce;
    }
    int needed = definition.faults() + 1;
    List<Long> answers = board.ask(post, this::read, needed, patience);
    long best = answers.stream().max(Long::compare).orElse(KEPT_OUT);
    if (best <= 0 && answers.size() < needed) {
      throw new IOException("the board did not answer within " + patience.toSeconds() + " s");
    }
    if (best == OVER_LIMIT) {
      throw new LimitReached();
    }
    return best;
  }

  private long firstAnswer(Definition definition, Request post) {
    int any = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);
    int replicas = definition.replicas().size();
    Endpoint worker =
        Directory.books(board.network(), definition)
            .get()
            .publicPort(1 + any % replicas, any / replicas);
    try {
      return read(Futures.join(board.network().send(worker, post, FIRST_TRY), FIRST_TRY));
    } catch (CompletionException | IllegalArgumentException e) {
      return KEPT_OUT;
    }
  }

  private long read(Response reply) {
    if (reply.status() == 403) {
      return OVER_LIMIT;
    }
    return reply.status() == 409
        ? KEPT_OUT
        : Receipt.verify(reply.body(), entry, board.manifest().policy()).index();
  }
}
