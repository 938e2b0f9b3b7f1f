package org.quorate.authority.issuing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.authority.MemoryNetwork;
import org.quorate.base.testing.KnownBug;
import org.quorate.net.Caller;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.Handler;
import org.quorate.net.Network;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;

class SnapshotGuardTest {
  private static final Pin PIN = Pin.of(new byte[32]);
  private static final Response NOTES = Response.ok(new byte[0]);

  @AutoClose private final Network unused = new MemoryNetwork();
  private final byte[] key = SnapshotGuard.newKey();
  private final Handler peer = newPeer();

  /** A sealer's memory. Two with one key and the same past are two runs from one snapshot. */
  private final class Memory {
    long nanos;
    long opened;
    int forgotten;
    final SnapshotGuard guard;

    Memory(byte[] key) {
      guard = new SnapshotGuard(key, List.of(PIN), () -> ++nanos, () -> opened, () -> forgotten++);
    }

    void openRounds(int rounds, Handler to) {
      for (int i = 0; i < rounds; i++) {
        opened++;
        assertFalse(sendFrame(to).isCompletedExceptionally());
      }
    }

    CompletableFuture<Response> sendFrame(Handler to) {
      Network link =
          new ForwardingNetwork(unused) {
            @Override
            public CompletableFuture<Response> send(Endpoint at, Request sent, Duration timeout) {
              return to.handle(
                  new Request(
                      "POST", sent.path(), sent.body(), sent.headers(), new Caller(1, PIN)));
            }
          };
      Request frame = Request.post(AuthorityLinks.PATH, new byte[0]);
      return guard.marking(link).send(new Endpoint("peer:1", PIN), frame, Duration.ZERO);
    }
  }

  private Handler newPeer() {
    return new Memory(SnapshotGuard.newKey()).guard.witnessing(_ -> NOTES.now());
  }

  /** It may have opened fewer rounds than the lost run did, as many, or more. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2, 3, 50})
  void aRestoredSealerForgetsOnceAndBeforeItSeesAnyNote(int unanswered) {
    Memory lost = new Memory(key);
    Memory restored = new Memory(key);
    lost.openRounds(5, peer);
    restored.openRounds(5, newPeer());
    lost.openRounds(3, peer);
    restored.nanos += 1000;

    restored.openRounds(unanswered, _ -> new CompletableFuture<>());
    assertEquals(1, restored.sendFrame(peer).thenApply(_ -> restored.forgotten).join());
    restored.openRounds(10, peer);
    assertEquals(1, restored.forgotten);
    assertEquals(0, lost.forgotten);
  }

  @Test
  @KnownBug(id = "B661", failsWith = "its sessions are kept")
  void aRestoredSealerForgetsThoughEveryPeerHasRestarted() {
    new Memory(key).openRounds(3, peer);
    Memory restored = new Memory(key);
    restored.nanos += 1000;
    restored.openRounds(1, newPeer());
    assertEquals(1, restored.forgotten, "its sessions are kept");
  }

  @Test
  void aRestartLostFramesAndFramesOutOfOrderAreNoSnapshot() {
    new Memory(key).openRounds(9, peer);
    Memory restarted = new Memory(SnapshotGuard.newKey());
    List<Runnable> late = new ArrayList<>();
    restarted.openRounds(2, peer);
    restarted.openRounds(20_000, _ -> new CompletableFuture<>());
    restarted.openRounds(
        3,
        request -> {
          CompletableFuture<Request> arrived = new CompletableFuture<>();
          late.addFirst(() -> arrived.complete(request));
          return arrived.thenCompose(peer::handle);
        });
    late.forEach(Runnable::run);
    assertEquals(0, restarted.forgotten);
  }

  @Test
  void aPeerCannotInventALostFuture() {
    Memory sealer = new Memory(key);
    Random random = new Random(1);
    sealer.openRounds(
        2000,
        request -> {
          String sent = request.headers().getOrDefault(Request.MARK, "");
          byte[] mark = Base64.getDecoder().decode(sent);
          mark[random.nextInt(mark.length)] ^= (byte) (1 << random.nextInt(8));
          String text = Base64.getEncoder().encodeToString(mark);
          String cut =
              text.substring(0, random.nextInt(text.length())) + "=?".charAt(random.nextInt(2));
          return NOTES.withHeader(Request.MARK, random.nextBoolean() ? text : cut).now();
        });
    assertEquals(0, sealer.forgotten);
  }
}
