package org.quorate.lab.drill;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Unreachable;
import org.quorate.protocol.definition.Manifest;

class DemoSiteTest {
  private final List<String> asked = new CopyOnWriteArrayList<>();

  @Test
  void itRelaysToTheElectionsNodesAndNowhereElse(@TempDir Path folder) throws Exception {
    LocalElection election = LocalElection.offline(3, 4).members(2).create(folder);
    Manifest manifest = election.folder().manifest();
    var worker = manifest.definition().replica(1).workers().getFirst();
    String server = manifest.definition().authority(1).servers().getFirst();
    try (Network nodes = onlyCheckpoints();
        DemoSite site = new DemoSite(0, nodes, _ -> election.electionDir());
        HttpClient http = HttpClient.newHttpClient()) {
      site.start(0);
      assertEquals(404, status(http, site, "relay/" + worker.peerAddress() + "/checkpoint"));
      assertEquals(List.of(), asked);
      assertEquals(200, status(http, site, "relay/" + worker.address() + "/checkpoint"));
      assertEquals(502, status(http, site, "relay/" + server + "/nonce"));
      assertEquals(List.of(worker.address(), server), asked);
    }
  }

  /** Opens no socket: it answers a request for the checkpoint, and fails any other. */
  private Network onlyCheckpoints() {
    return new ForwardingNetwork(HttpNetwork.client(1)) {
      @Override
      public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
        asked.add(to.address());
        return request.path().equals("/checkpoint")
            ? Response.text(200, "a head").now()
            : CompletableFuture.failedFuture(new Unreachable("connection refused", false));
      }
    };
  }

  private static int status(HttpClient http, DemoSite site, String path) throws Exception {
    var request = HttpRequest.newBuilder(site.address().resolve("/bcdfghjk/" + path)).build();
    return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
  }
}
