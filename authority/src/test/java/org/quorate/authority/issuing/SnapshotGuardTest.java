package org.quorate.authority.issuing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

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
  private final byte[] peerKey = SnapshotGuard.newKey();
  private final Handler peer = peerWith(peerKey);

  /** A sealer's memory. Two with one key and the same past are two runs from one snapshot. */
  private final class Memory {
    long nanos;
    long opened;
    int forgotten;
    final SnapshotGuard guard;

    Memory(byte[] key) {
      guard =
          new SnapshotGuard(key, List.of(PIN), 1, () -> ++nanos, () -> opened, () -> forgotten++);
    }

    /** It drops whatever it made before any peer knew of it. */
    Memory knownTo(Handler first) {
      assertTrue(sendFrame(first).isDone());
      assertEquals(1, forgotten);
      forgotten = 0;
      return this;
    }

    void openRounds(int rounds, Handler to) {
      for (int i = 0; i < rounds; i++) {
        opened++;
        assertFalse(sendFrame(to).isCompletedExceptionally());
      }
    }

    CompletableFuture<Response> sendFrame(Handler to) {
      return sendFrame("peer:1", to);
    }

    CompletableFuture<Response> sendFrame(String address, Handler to) {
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
      return guard.marking(link).send(new Endpoint(address, PIN), frame, Duration.ZERO);
    }
  }

  private Handler newPeer() {
    return peerWith(SnapshotGuard.newKey());
  }

  private Handler peerWith(byte[] itsKey) {
    return new Memory(itsKey).guard.witnessing(_ -> NOTES.now());
  }

  /** It may have opened fewer rounds than the lost run did, as many, or more. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2, 3, 50})
  void aRestoredSealerForgetsOnceAndBeforeItSeesAnyNote(int unanswered) {
    Handler peerInThePast = peerWith(peerKey);
    Memory lost = new Memory(key).knownTo(peer);
    Memory restored = new Memory(key).knownTo(peerInThePast);
    lost.openRounds(5, peer);
    restored.openRounds(5, peerInThePast);
    lost.openRounds(3, peer);
    restored.nanos += 1000;

    restored.openRounds(unanswered, _ -> new CompletableFuture<>());
    assertEquals(1, restored.sendFrame(peer).thenApply(_ -> restored.forgotten).join());
    restored.openRounds(10, peer);
    assertEquals(1, restored.forgotten);
    assertEquals(0, lost.forgotten);
  }

  @Test
  void aRestoredSealerForgetsThoughEveryPeerHasRestarted() {
    Memory restored = restoredAfterThreeRounds();
    assertEquals(1, restored.sendFrame(newPeer()).thenApply(_ -> restored.forgotten).join());
  }

  /** However often it answers, a peer that began after the lost run knows nothing of it. */
  @Test
  void aRestoredSealerForgetsThoughThePeersThatRememberAreSilent() {
    Memory restored = restoredAfterThreeRounds();
    Handler newcomer = newPeer();
    List<CompletableFuture<Integer>> forgottenAtNotes = new ArrayList<>();
    for (int tick = 0; tick < 2 * MarkWitnesses.PATIENT_TICKS; tick++) {
      restored.opened++;
      forgottenAtNotes.add(
          restored.sendFrame("peer:2", newcomer).thenApply(_ -> restored.forgotten));
      restored.guard.tick();
    }
    forgottenAtNotes.forEach(forgotten -> assertEquals(1, forgotten.getNow(-1)));
  }

  @Test
  @KnownBug(id = "B661", failsWith = "its sessions are kept")
  void aRestoredSealerForgetsThoughItsPeerWasPutBackWithIt() {
    Handler peerInThePast = peerWith(peerKey);
    Memory restored = new Memory(key).knownTo(peerInThePast);
    new Memory(key).knownTo(peer).openRounds(3, peer);
    restored.nanos += 1000;
    restored.openRounds(3, peerInThePast);
    assertEquals(1, restored.forgotten, "its sessions are kept");
  }

  @Test
  void aRestoredSealerForgetsThoughItWasLongCutOff() {
    Memory restored = restoredAfterThreeRounds();
    restored.openRounds(20_000, _ -> new CompletableFuture<>());
    assertEquals(1, restored.sendFrame(peer).thenApply(_ -> restored.forgotten).join());
  }

  @Test
  void aSessionThatWasOpenEndsBeforeAStepThatAskedThePeers() {
    Memory restored = restoredAfterThreeRounds();
    var forgottenAtStep = restored.guard.askPeers().thenApply(_ -> restored.forgotten);
    assertFalse(restored.sendFrame("peer:2", newPeer()).isDone());
    assertFalse(forgottenAtStep.isDone());
    assertTrue(restored.sendFrame(peer).isDone());
    assertEquals(1, forgottenAtStep.getNow(-1));
  }

  @Test
  void anAnswerToAnEarlierFrameReleasesNoStep() {
    Memory sealer = new Memory(key).knownTo(peer);
    CompletableFuture<Void> arrives = new CompletableFuture<>();
    var earlier = sealer.sendFrame(request -> arrives.thenCompose(_ -> peer.handle(request)));
    CompletableFuture<Void> step = sealer.guard.askPeers();
    arrives.complete(null);
    assertTrue(earlier.isDone());
    assertFalse(step.isDone());
  }

  @Test
  void peersThatRestartInTurnOrPretendToCostNoSession() {
    Memory sealer = new Memory(key).knownTo(peer);
    Handler[] peers = {peer, newPeer()};
    for (int turn = 0; turn < 3 * MarkWitnesses.PATIENT_TICKS; turn++) {
      int stays = turn % 2;
      peers[1 - stays] = newPeer();
      var held = sealer.sendFrame("peer:" + (2 - stays), peers[1 - stays]);
      sealer.guard.tick();
      assertTrue(sealer.sendFrame("peer:" + (1 + stays), peers[stays]).isDone());
      assertTrue(held.isDone());
    }
    assertEquals(0, sealer.forgotten);
  }

  private Memory restoredAfterThreeRounds() {
    new Memory(key).knownTo(peer).openRounds(3, peer);
    Memory restored = new Memory(key).knownTo(peerWith(peerKey));
    restored.nanos += 1000;
    return restored;
  }

  @Test
  void aRestartLostFramesAndFramesOutOfOrderAreNoSnapshot() {
    new Memory(key).openRounds(9, peer);
    Memory restarted = new Memory(SnapshotGuard.newKey()).knownTo(peer);
    List<Runnable> late = new ArrayList<>();
    restarted.openRounds(2, peer);
    restarted.openRounds(16_000, _ -> new CompletableFuture<>());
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
    Memory sealer = new Memory(key).knownTo(_ -> NOTES.withHeader(Request.MARK, "7").now());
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
          return NOTES.withHeader(Request.MARK, "7 " + (random.nextBoolean() ? text : cut)).now();
        });
    assertEquals(0, sealer.forgotten);
  }
}
