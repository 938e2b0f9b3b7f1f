package org.quorate.authority.issuing;

import java.time.Duration;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.quorate.base.Futures;
import org.quorate.base.Waves;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.reading.NotCast;
import org.quorate.boardclient.reading.Proven;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.Policy;

/**
 * Gathers the proof that a ballot came after the close. Without it, everyone whose review spans the
 * close would make f + 1 new connections to replicas.
 */
final class NotCastProofs {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final Policy policy;
  private final Network network;
  private final Supplier<AddressBook> books;

  /** It asks one worker of each replica first, so that its links do not grow with the workers. */
  private final int seat = ThreadLocalRandom.current().nextInt();

  NotCastProofs(Manifest manifest, Network network) {
    this.policy = manifest.policy();
    this.network = network;
    books = Directory.books(network, manifest.definition());
  }

  /** The board's verdict on her post. A 410 becomes a {@link NotCast}, if replicas sign in time. */
  CompletableFuture<Response> prove(int member, Response verdict) {
    if (verdict.status() != 410) {
      return verdict.now();
    }
    Proven close = Proven.decode(verdict.body());
    String statement = NotCast.statement(Merkle.leaf(close.entry()), member);
    SortedMap<Integer, byte[]> signatures = new TreeMap<>();
    CompletableFuture<Response> answer = new CompletableFuture<>();
    for (int r = 1; r <= policy.replicas(); r++) {
      int replica = r;

      Futures.then(
          ask(replica, Request.get(NotCast.PATH + member)),
          (reply, _) -> {
            if (reply == null
                || answer.isDone()
                || !policy.isStated(replica, statement, reply.body())) {
              return;
            }
            byte[] proof;
            synchronized (signatures) {
              signatures.put(replica, reply.body());
              if (signatures.size() <= policy.faults()) {
                return;
              }
              proof = new NotCast(signatures, close).encode();
            }
            answer.complete(Response.bytes(NotCast.STATUS, proof));
          });
    }
    network.after(TIMEOUT, () -> answer.complete(verdict));
    return answer;
  }

  private CompletableFuture<Response> ask(int replica, Request request) {
    AddressBook book = books.get();
    int workers = book.publicPorts(replica).size();
    return Waves.first(
        workers,
        Waves.step(workers, TIMEOUT.dividedBy(2), TIMEOUT),
        network::after,
        rank -> network.send(book.publicPort(replica, (long) seat + rank), request, TIMEOUT));
  }
}
