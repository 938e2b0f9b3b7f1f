package org.quorate.lab.command;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;

class ElectionChannelTest {
  @Test
  void itWaitsOutARateLimitAndShowsARefusal(@TempDir Path dir) throws IOException {
    byte[] greeting = {1};
    Iterator<Response> replies =
        List.of(Response.text(429, "too often"), Response.ok(greeting), Response.text(422, "no"))
            .iterator();
    try (Network scripted =
        new ForwardingNetwork(HttpNetwork.client(1)) {
          @Override
          public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
            return replies.next().now();
          }
        }) {
      var election = LocalElection.offline(3, 4).members(3).create(dir).folder();
      ElectionChannel channel = new ElectionChannel(election, scripted, 0);
      assertArrayEquals(greeting, channel.hello(1, 0));
      String refusal =
          assertThrows(IllegalArgumentException.class, () -> channel.hello(1, 0)).getMessage();
      assertTrue(refusal.contains("authority 1 refused: no"), refusal);
    }
  }
}
