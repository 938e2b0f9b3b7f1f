package org.quorate.lab.drill.load;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.quorate.lab.drill.history.Spent;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.Heartbeats;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.TlsIdentity;

class RequestLogTest {
  private final List<Heartbeats> holds = new ArrayList<>();
  private int now;

  @Test
  void eachMomentOfHerWaitHasOneCause() {
    RequestLog log = new RequestLog(() -> now);
    Endpoint silent = new Endpoint("127.0.0.1:1", TlsIdentity.generate().pin());
    Endpoint sealer = new Endpoint("127.0.0.1:2", silent.pin());
    List<byte[]> beats = new ArrayList<>();
    try (Network unused = HttpNetwork.client(1)) {
      Network hers = log.over(holding(unused));
      now = 101;
      var _ = send(hers, silent, Request.get("/open"));
      now = 121;
      var open = send(hers, sealer, Request.get("/open").withHold(new Heartbeats(beats::add)));
      now = 421;
      holds.getLast().beat(new byte[1]);
      now = 4421;
      open.complete(Response.ok(new byte[0]));
      var post = send(hers, sealer, Request.get("/ballots"));
      now = 54_421;
      post.complete(Response.ok(new byte[0]));
    }

    assertEquals(new Spent(1, 20, 300, 4000, 50_000, 2), log.between(100, now));
    assertEquals(1, beats.size());
  }

  private static CompletableFuture<Response> send(Network over, Endpoint to, Request request) {
    return over.send(to, request, Duration.ofMinutes(1));
  }

  private Network holding(Network unused) {
    return new ForwardingNetwork(unused) {
      @Override
      public CompletableFuture<Response> send(Endpoint to, Request asked, Duration limit) {
        holds.add(asked.hold());
        return new CompletableFuture<>();
      }
    };
  }
}
