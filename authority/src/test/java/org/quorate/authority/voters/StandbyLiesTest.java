package org.quorate.authority.voters;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.quorate.authority.Fixture.eventually;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.client.member.Observer;
import org.quorate.lab.fixture.memory.Altered;
import org.quorate.net.Response;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.masking.Delivery;

/** The same in an election of version 2, where no lie may put an honest slot on standby. */
class StandbyLiesTest extends RelayLiesTest {
  @Override
  int version() {
    return 2;
  }

  @ParameterizedTest
  @EnumSource
  void aMissingOrUnreadableNoteBlamesNobodyAndAHelperFetchesItForTheSameSession(Meddling how) {
    cluster.conduct = (call, honest) -> call.is("/open") ? meddle(honest, how) : honest.get();
    assertAllFresh(receipt(arriveAt(1, 0, Duration.ofMillis(500), Observer.NONE)));
    assertEquals(1, count("opens"));
    assertEquals(1, count("fetches"));
    assertEquals(0, count("lies_caught"));
  }

  /** The sealer may also claim that the session goes without them, and give the proofs. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLyingSealerAndASlowLinkPutNoSlotOnStandby(boolean givesProofs) {
    List<Integer> withheld = List.of(5, 6, 7);
    byte[] proofs = givesProofs ? parties.folder.standbyProofs(0, withheld).encode() : new byte[0];
    Executor slowLink = CompletableFuture.delayedExecutor(450, TimeUnit.MILLISECONDS);
    cluster.conduct =
        (call, honest) -> {
          if (call.is("/relay")) {
            return call.node() <= 3 ? cluster.giveMasks(call, withheld, m -> m) : honest.get();
          }
          if (call.from() != 0 || call.isTo(Set.of(1))) {
            return call.is("/open")
                ? meddle(honest, d -> new Delivery(d.openReply(), d.notes().headMap(5), proofs))
                : honest.get();
          }
          return honest.get().thenApplyAsync(reply -> reply, slowLink);
        };
    assertAllFresh(receipt(arriveAt(1, 0)));
    assertEquals(0, count("standby_slots"));
  }

  @Test
  void threeLiarsWhoAllSayThatTheyLackAMaskAreNotEnough() {
    cluster.conduct =
        (call, honest) -> {
          if (call.node() > 3 || !call.toAuthority()) {
            return honest.get();
          }
          return call.is("/relay")
              ? cluster.giveMasks(call, List.of(7), m -> m)
              : call.is("/open")
                  ? meddle(honest, real -> Altered.notes(real, real.notes().headMap(7)))
                  : call.is("/mask")
                      ? Response.ok(
                              new Delivery(new byte[0], new TreeMap<>(), new byte[0]).encode())
                          .now()
                      : honest.get();
        };
    assertAllFresh(receipt(arriveAt(1, 0)));
  }

  @Test
  void threeReportsAreNotEnoughAndFourSpareHerTheFetch() {
    cutOffSeventhFrom(3);
    assertAllFresh(receipt(arriveAt(1, 0)));

    cutOffSeventhFrom(4);
    cluster.calls.clear();
    byte[] ballot = receipt(arriveAt(1, 1, PATIENT, Observer.NONE));
    assertEquals(Set.of(7), slots(ballot, Slot.Kind.STANDBY));
    assertEquals(List.of(), hers("/mask"));
  }

  private void cutOffSeventhFrom(int authorities) {
    cluster.conduct =
        (call, honest) ->
            call.isTo(Set.of(7)) && call.from() > 0 && call.from() <= authorities
                ? Cluster.dead()
                : honest.get();
    for (int j = 1; j <= authorities; j++) {
      int reporter = j;
      eventually("its report", () -> cluster.line(reporter).silent().equals(List.of(7)));
    }
  }
}
