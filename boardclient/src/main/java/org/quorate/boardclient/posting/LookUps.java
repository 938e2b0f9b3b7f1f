package org.quorate.boardclient.posting;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Futures;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;

/**
 * Asks one replica whether arriving members have voted. Nearly all have not, so one request names
 * many, and a proof is fetched only for those whom the answer names. Thread-safe.
 */
public final class LookUps {
  /** A POST here takes a list of members, and lists those with a ballot or a revocation. */
  public static final String PATH = "/hints";

  /** The most members in a list, which then fits in any public body. */
  static final int MAX_MEMBERS = 1000;

  private static final Duration GATHER = Duration.ofMillis(40);

  /** For the list, and again for a proof. */
  private static final Duration TIMEOUT = Duration.ofMillis(100);

  private static final Response NOT_VOTED = Response.text(404, "this member has not voted");
  private static final Response NO_ANSWER = Response.busy(TIMEOUT, "no replica has answered");

  private final Network network;
  private final Supplier<Endpoint> workers;
  private Map<Integer, CompletableFuture<Response>> gathered = new HashMap<>();

  LookUps(Network network, Supplier<Endpoint> workers) {
    this.network = network;
    this.workers = workers;
  }

  public static byte[] encode(List<Integer> members) {
    return new ByteWriter().countedList(members, (member, out) -> out.u32(member)).bytes();
  }

  /** Decodes untrusted bytes, or throws {@link IllegalArgumentException}. */
  public static List<Integer> decode(byte[] bytes) {
    return ByteReader.whole(bytes, in -> in.countedList(MAX_MEMBERS, ByteReader::u32));
  }

  synchronized CompletableFuture<Response> ask(int member) {
    if (gathered.size() == MAX_MEMBERS) {
      return NO_ANSWER.now();
    }
    if (gathered.isEmpty()) {
      network.after(GATHER, this::send);
    }
    return gathered.computeIfAbsent(member, _ -> new CompletableFuture<>()).copy();
  }

  private void send() {
    Map<Integer, CompletableFuture<Response>> asked;
    synchronized (this) {
      asked = gathered;
      gathered = new HashMap<>();
    }
    Endpoint worker = workers.get();
    Request list = Request.post(PATH, encode(List.copyOf(asked.keySet())));
    Futures.then(
        network.send(worker, list, TIMEOUT).thenApply(LookUps::membersIn),
        (decided, _) ->
            asked.forEach(
                (member, answer) -> {
                  if (decided != null && decided.contains(member)) {
                    Futures.then(
                        network.send(worker, Request.get(PATH + "/" + member), TIMEOUT),
                        (proof, _) -> answer.complete(proof == null ? NO_ANSWER : proof));
                  } else {
                    answer.complete(decided == null ? NO_ANSWER : NOT_VOTED);
                  }
                }));
  }

  private static List<Integer> membersIn(Response answer) {
    return decode(answer.status() == 200 ? answer.body() : new byte[0]);
  }
}
