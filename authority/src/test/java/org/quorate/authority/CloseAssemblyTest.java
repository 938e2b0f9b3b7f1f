package org.quorate.authority;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.quorate.authority.Fixture.eventually;

import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.quorate.boardclient.closing.SignatureList;
import org.quorate.election.OperatorHold;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.entries.Close;
import org.quorate.protocol.entries.CloseSignature;
import org.quorate.protocol.entries.ExtensionSignature;
import org.quorate.protocol.entries.Stance;
import org.quorate.protocol.entries.Stances;
import org.quorate.tlog.Hash;
import org.quorate.tlog.TreeHead;

/** No worker holds four signatures on the close, and replica 1 shows ones that would spoil it. */
class CloseAssemblyTest extends OneAuthority {
  private final List<byte[]> closes = new CopyOnWriteArrayList<>();

  private CloseSignature by(int authority, Instant deadline, TreeHead head) {
    var secrets = fixture.authority(authority).secrets();
    return CloseSignature.sign(fixture.manifest, authority, secrets, deadline, head);
  }

  private CloseSignature by(int authority) {
    return by(authority, Fixture.CLOSES, board.head().head());
  }

  private void shows(int replica, CloseSignature... held) {
    network.handlers.put(
        fixture.definition.replica(replica).workers().getFirst().address(),
        request -> {
          if (request.method().equals("POST") && request.path().equals("/close")) {
            closes.add(request.body());
          }
          return request.path().equals(SignatureList.CLOSES)
              ? SignatureList.encodeCloses(List.of(held)).now()
              : board.handle(request);
        });
  }

  @Test
  void itPostsTheCloseOnceWorkersHoldEnoughForItsLogAtOneTime() {
    Hash other = Hash.of(new byte[32]);
    shows(
        1,
        by(2, LATER, board.head().head()),
        by(3, Fixture.CLOSES, new TreeHead(1, other)),
        by(4, Fixture.CLOSES, new TreeHead(1000, other)));
    shows(2, by(1), by(5));
    shows(3, by(1), by(6));
    clock.now = OVER;
    board.now = OVER;
    signedDeadline();
    awaitMoreRounds();
    shows(3, by(1));
    awaitMoreRounds();
    shows(2, by(1), by(5), by(7));
    awaitMoreRounds();
    assertEquals(0, closes.size(), "closes made with a signature that its worker had dropped");

    shows(3, by(6));
    eventually("the close", () -> !closes.isEmpty());
    var close = (Close.Scheduled) Close.decode(fixture.manifest, closes.getFirst());
    assertEquals(
        List.of(1, 5, 6, 7), close.signatures().stream().map(CloseSignature::authority).toList());
  }

  /** Replica 1's worker may hear from nobody else, and hold the close that this time takes back. */
  @Test
  void aWorkerGetsItsCloseOnlyAfterEveryLaterTimeThatAnotherWorkerKnows() {
    ExtensionSignature later =
        ExtensionSignature.sign(fixture.manifest, 5, fixture.authority(5).secrets(), LATER);
    List<String> taken = new CopyOnWriteArrayList<>();
    AtomicInteger offers = new AtomicInteger();
    network.handlers.put(
        fixture.definition.replica(2).workers().getFirst().address(),
        request ->
            request.method().equals("GET") && request.path().equals(SignatureList.PATH)
                ? SignatureList.encode(List.of(later)).now()
                : board.handle(request));
    network.handlers.put(
        fixture.definition.replica(1).workers().getFirst().address(),
        request -> {
          if (Arrays.equals(request.body(), later.encode())) {
            if (offers.incrementAndGet() == 1) {
              return Response.text(503, "it is busy").now();
            }
            taken.add("later");
          } else if (request.path().equals(SignatureList.CLOSES)) {
            taken.add("close");
          }
          return board.handle(request);
        });
    clock.now = OVER;
    board.now = OVER;
    signedDeadline();
    eventually("the close", () -> taken.contains("close"));
    assertEquals("later", taken.getFirst());
  }

  /** Its operator has withdrawn. Without a waiver, workers would never count its close. */
  @Test
  void itWaivesALaterTimeOfItsOwnThatOnlyAWorkerRemembers() {
    assertEquals(200, hold(OperatorHold.NONE));
    ExtensionSignature own =
        ExtensionSignature.sign(fixture.manifest, 1, fixture.authority(1).secrets(), LATER);
    Stance held =
        Stance.sign(
            fixture.manifest, 1, fixture.authority(1).secrets(), LATER, Fixture.CLOSES, false);
    List<Stance> waivers = new CopyOnWriteArrayList<>();
    network.handlers.put(
        fixture.definition.replica(1).workers().getFirst().address(),
        request -> {
          if (request.path().equals(SignatureList.STANCES)) {
            waivers.add(Stance.decode(fixture.manifest, request.body()));
            return Response.bytes(202, held.encode()).now();
          }
          return request.method().equals("GET") && request.path().equals(SignatureList.PATH)
              ? SignatureList.encode(List.of(own)).now()
              : board.handle(request);
        });
    clock.now = OVER;
    board.now = OVER;
    signedDeadline();
    eventually(
        "a waiver of her last signing",
        () -> waivers.stream().anyMatch(one -> held.orLater(one).waives()));
    assertEquals(LATER, waivers.getFirst().deadline());
  }

  /** Anyone can fetch from a worker what the counter told it while it waited. */
  @Test
  void whatItToldTheBoardDoesNotUndoAWithdrawal() {
    List<Stance> told = new CopyOnWriteArrayList<>();
    network.handlers.put(
        fixture.definition.replica(1).workers().getFirst().address(),
        request -> {
          if (request.path().equals(SignatureList.STANCES)) {
            told.add(Stance.decode(fixture.manifest, request.body()));
          }
          return board.handle(request);
        });
    assertEquals(200, hold(LATER));
    eventually("a stance at the worker", () -> !told.isEmpty());
    assertEquals(200, hold(OperatorHold.NONE));

    Response answer =
        ask(Request.post(SignatureList.STORED_STANCES, Stances.encode(List.copyOf(told))));

    assertNull(holdsUntil());
    assertEquals(422, answer.status());
  }

  /** The command's own stance is lost if the board is down when she signs that time again. */
  @Test
  void itCancelsAWaiverOfTheTimeThatItHoldsFor() {
    var secrets = fixture.authority(1).secrets();
    var held =
        new AtomicReference<>(
            Stance.sign(fixture.manifest, 1, secrets, LATER, Instant.EPOCH, true));
    network.handlers.put(
        fixture.definition.replica(1).workers().getFirst().address(),
        request -> {
          if (request.path().equals(SignatureList.STANCES)) {
            held.accumulateAndGet(Stance.decode(fixture.manifest, request.body()), Stance::orLater);
          }
          return board.handle(request);
        });
    assertEquals(200, hold(LATER));
    eventually("the waiver is cancelled", () -> !held.get().waives());
  }
}
