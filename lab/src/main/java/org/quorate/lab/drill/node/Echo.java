package org.quorate.lab.drill.node;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.net.Endpoint;
import org.quorate.net.Handler;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.encoding.Entry;

/** Posts every ballot that it receives to all the other replicas, as if it were many voters. */
final class Echo implements Meddler {
  private static final Duration TIMEOUT = Duration.ofSeconds(12);

  private final Definition definition;
  private final int self;
  private final AddressBook book;

  /** Each member is echoed once, or two such liars would echo each other for ever. */
  private final Set<Integer> echoed = ConcurrentHashMap.newKeySet();

  private volatile @Nullable Network network;

  Echo(Definition definition, int self) {
    this.definition = definition;
    this.self = self;
    this.book = new AddressBook(definition);
  }

  @Override
  public CompletableFuture<Response> outgoing(
      Endpoint to, Request request, Duration timeout, Network wire) {
    network = wire;
    return wire.send(to, request, timeout);
  }

  @Override
  public CompletableFuture<Response> incoming(Request request, Handler honest) {
    CompletableFuture<Response> reply = honest.handle(request);
    Network wire = network;
    // What the honest node answers at once is malformed, or in the log already.
    if (wire != null && request.path().equals("/ballots") && !reply.isDone()) {
      int member = Entry.member(request.body());
      if (echoed.add(member)) {
        Request copy = Request.post("/ballots", request.body());
        for (int other = 1; other <= definition.replicas().size(); other++) {
          if (other != self) {
            Futures.then(wire.send(book.publicPort(other, member), copy, TIMEOUT), (_, _) -> {});
          }
        }
      }
    }
    return reply;
  }
}
