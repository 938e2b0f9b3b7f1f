package org.quorate.authority.voters;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.authority.Attempt;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.net.Endpoint;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Unreachable;
import org.quorate.protocol.line.CastingLimits;
import org.quorate.protocol.masking.MaskJob;
import org.quorate.protocol.masking.MaskOrder;
import org.quorate.protocol.masking.RelayFrame;
import org.quorate.protocol.masking.WrapKey;

/** What authority 1 delivers while the others fail or lie. */
class RelayTest extends ClusterFixture {
  static final Duration LONG = Duration.ofMillis(8_800);

  @BeforeEach
  void runClock() {
    cluster.runClock();
  }

  @Test
  void aFrameIsTakenOnlyOnItsSendersLinkAndSpendsNoneOfHerAllowance() {
    WrapKey key = attempt(3).key.wrapKey();
    MaskJob job = new MaskJob(3, 1, key.group(), key);
    Request frame =
        Request.post("/relay", new RelayFrame(1, Collections.nCopies(48, job)).encode());
    Endpoint second = new AddressBook(parties.manifest.definition()).server(2, 0);
    IntUnaryOperator status = from -> cluster.from(from).send(second, frame, LONG).join().status();
    assertEquals(403, status.applyAsInt(0));
    assertEquals(403, status.applyAsInt(3));
    for (int i = 0; i < 10; i++) {
      assertEquals(200, status.applyAsInt(1));
    }
    Attempt voter = attempt(3, 2);
    voter.finishFrom(open(voter));
  }

  @Test
  void whenAllAreSlowNoneIsSilentAndSheGetsEveryMask() {
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    cluster.conduct = (_, honest) -> release.thenCompose(_ -> honest.get());
    Attempt voter = attempt(3);
    var reply = cluster.handle(1, Request.post("/open", voter.openRequest()));
    cluster.await(LONG);
    assertFalse(reply.isDone());
    assertEquals(List.of(), cluster.line(1).silent());

    cluster.atOnce(() -> release.complete(true));
    assertAllFresh(voter.finishFrom(reply.join().body()));
  }

  @Test
  void anAuthorityThatReturnsGivesMasksAtOnceAndIsSoonNoLongerNamed() {
    cluster.conduct = Cluster.without(Set.of(5));
    cluster.awaitSilent(Set.of(5));
    assertFalse(delivery(open(attempt(3))).notes().containsKey(5));
    assertEquals(1, gauge("booth.silent"));

    cluster.conduct = Cluster.HONEST;
    cluster.await(Duration.ofMillis(4L * CastingLimits.PEER_PROBE_EVERY));
    Attempt voter = attempt(4);
    assertAllFresh(voter.finishFrom(open(voter)));
    cluster.awaitSilent(Set.of());
  }

  @Test
  void aMembersMalformedKeysSpoilNothingButHerOwnOrder() {
    WrapKey good = attempt(3).key.wrapKey();
    byte[] ones = new byte[good.kem().length];
    Arrays.fill(ones, (byte) 0xff);
    for (WrapKey key :
        List.of(
            new WrapKey(good.group(), ones),
            new WrapKey(Arrays.copyOf(ones, 32), good.kem()),
            new WrapKey(new byte[32], good.kem()))) {
      Attempt voter = attempt(3);
      byte[] reply = voter.ask("/open", voter.openRequest(new MaskOrder(Parties.ALL, key), null));
      assertEquals(Map.of(), voter.takeOpen(reply));
    }
    Attempt honest = attempt(4);
    assertAllFresh(honest.finishFrom(open(honest)));
    assertEquals(List.of(), cluster.line(1).silent());
  }

  /** The liar keeps one probe back, and answers it just after each refusal. So it is never late. */
  @Test
  void anAuthorityThatRefusesEveryOrderButAnswersEveryProbeHoldsNobodyForEver() {
    AtomicReference<CompletableFuture<Response>> order = new AtomicReference<>(Cluster.dead());
    cluster.conduct =
        (call, honest) -> {
          if (call.from() != 1 || !call.isTo(Set.of(5))) {
            return honest.get();
          }
          if (!RelayFrame.decode(parameters, call.request().body()).jobs().isEmpty()) {
            return order.updateAndGet(_ -> new CompletableFuture<>());
          }
          order.get().complete(Response.text(503, "no"));
          return honest.get();
        };
    var reply = cluster.handle(1, Request.post("/open", attempt(3).openRequest()));
    cluster.await(Duration.ofMillis(11_200));
    assertTrue(reply.isDone());
    assertEquals(Set.of(1, 2, 3, 4, 6, 7), delivery(reply.join().body()).notes().keySet());
  }

  @Test
  void anAuthorityWithOneServerLeftIsNotSilent() {
    for (var failure : List.of(Cluster.dead(), Cluster.silent())) {
      cluster.conduct =
          (call, honest) -> call.to().address().equals("a7:1") ? failure.copy() : honest.get();
      for (int member = 0; member < 8; member++) {
        Attempt voter = attempt(member);
        assertAllFresh(voter.finishFrom(open(voter)));
      }
      assertEquals(List.of(), cluster.line(1).silent());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"connection timed out", "No route to host", "Network is unreachable"})
  void sheWhoWaitsThroughAnOutageGetsEveryMaskThoughSomeLinksReturnLater(String failure) {
    cluster.await(Duration.ofSeconds(1));
    IntFunction<Cluster.Conduct> cutFrom =
        first ->
            (call, honest) ->
                call.node() >= first
                    ? CompletableFuture.failedFuture(new Unreachable(failure, false))
                    : honest.get();
    cluster.conduct = cutFrom.apply(1);
    Attempt voter = attempt(3);
    var reply = cluster.handle(1, Request.post("/open", voter.openRequest()));
    cluster.await(LONG);
    cluster.conduct = cutFrom.apply(6);
    cluster.await(Duration.ofSeconds(1));
    cluster.conduct = Cluster.HONEST;
    assertEquals(Set.copyOf(Parties.ALL), delivery(reply.join().body()).notes().keySet());
  }
}
