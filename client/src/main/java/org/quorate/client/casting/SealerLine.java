package org.quorate.client.casting;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.quorate.client.casting.ReplyQueue.Letter;
import org.quorate.client.casting.SessionTiming.Overdue;
import org.quorate.net.Endpoint;
import org.quorate.net.Request;
import org.quorate.net.Response;

/** One attempt's exchanges with its sealer. It says when a reply is overdue, and waits on. */
final class SealerLine {
  /** The sealer gave no reply, or not a 200. */
  static final class NoReply extends Exception {
    final transient @Nullable Response refusal;

    NoReply(@Nullable Response refusal) {
      super(null, null, false, false);
      this.refusal = refusal;
    }
  }

  private static final int REPLY = 1;
  private static final int CAST = 2;

  final int sealer;
  final Endpoint server;

  private final ClientParts parts;
  private final MemberState member;
  private final Runnable onOverdue;
  private long took;

  SealerLine(
      ClientParts parts, MemberState member, int sealer, Endpoint server, Runnable onOverdue) {
    this.parts = parts;
    this.member = member;
    this.sealer = sealer;
    this.server = server;
    this.onOverdue = onOverdue;
  }

  /** A step's request, marked if she is not waiting for it yet. */
  Request step(String path, byte[] body) {
    return Request.post(member.intent.isCast() ? path : "/ahead" + path, body);
  }

  /** Sends a request once, and returns the body of the reply. */
  byte[] ask(Request request, Overdue overdue) throws InterruptedException, NoReply {
    return await(parts.servers().send(server, request, timeout()), overdue);
  }

  /** The same, for a request that is sent again while the sealer is busy. */
  byte[] insist(Request request, Overdue overdue) throws InterruptedException, NoReply {
    return await(parts.servers().sendUntilServed(server, request, timeout()), overdue);
  }

  /** How long the last exchange took. */
  long took() {
    return took;
  }

  private long timeout() {
    return SessionTiming.REQUEST * member.suspicions.patience();
  }

  private byte[] await(CompletableFuture<Response> sent, Overdue usual)
      throws InterruptedException, NoReply {
    long start = System.nanoTime();
    Overdue overdue = usual.times(Math.max(member.suspicions.patience(), member.queue.patience()));
    if (!parts.setting().home()) {
      overdue = overdue.atLeast(parts.servers().pace().silence());
    }
    boolean waiting = member.intent.isCast();
    ReplyQueue<Object> mail = new ReplyQueue<>();
    mail.expect(REPLY, sent);
    if (!waiting) {
      mail.expect(CAST, member.intent.pressed());
    }
    try {
      for (boolean told = false; ; ) {
        long limit = member.intent.isCast() ? overdue.casting() : overdue.reading();
        Letter<Object> letter = mail.next(told ? System.nanoTime() + timeout() : start + limit);
        if (letter == null && !told) {
          told = true;
          onOverdue.run();
        } else if (letter != null && letter.from() == REPLY) {
          took = letter.arrived() - start;
          return body((Response) letter.value(), waiting);
        }
      }
    } finally {
      sent.cancel(false);
    }
  }

  private byte[] body(@Nullable Response reply, boolean waiting) throws NoReply {
    if (reply == null || reply.status() != 200) {
      throw new NoReply(reply);
    }
    if (waiting) {
      parts.servers().pace().took(took);
    }
    return reply.body();
  }
}
