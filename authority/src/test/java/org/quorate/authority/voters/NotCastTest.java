package org.quorate.authority.voters;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.quorate.boardclient.reading.NotCast;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.voter.casting.Prepared;
import org.quorate.voter.visit.Verdict;

/** A post that meets the close. There are seven replicas, so f is 2. */
class NotCastTest extends ClientFixture {

  enum Forgery {
    TWO_LIARS,
    A_THIRD_SIGNED_BY_A_LIAR,
    ALL_ABOUT_ANOTHER_MEMBER
  }

  @Test
  void herSealerProvesThatSheIsLateThoughTwoReplicasSignNonsense() {
    Prepared made = client.prepare(parties.credential(0), Parties.answers()).join();
    cluster.board.close();
    cluster.conduct =
        (call, honest) ->
            call.from() == 0 && !call.toAuthority()
                ? Cluster.dead()
                : call.is(NotCast.PATH) && call.node() <= 2
                    ? Response.ok(new byte[64]).now()
                    : honest.get();
    assertEquals(new Verdict.Closed(1), client.post(0, made).join());
  }

  @ParameterizedTest
  @EnumSource
  void aSealerCannotCastHerBallotAndSayThatSheWasLate(Forgery forgery) {
    Prepared made = client.prepare(parties.credential(0), Parties.answers()).join();
    FakeBoard board = cluster.board;
    board.handle(Request.post("/ballots", ((Prepared.Ballot) made).bytes()));
    board.close();
    SortedMap<Integer, byte[]> signatures = new TreeMap<>();
    List.of(1, 2).forEach(liar -> signatures.put(liar, board.saysNotCast(liar, 0)));
    switch (forgery) {
      case TWO_LIARS -> {}
      case A_THIRD_SIGNED_BY_A_LIAR -> signatures.put(3, board.saysNotCast(2, 0));
      case ALL_ABOUT_ANOTHER_MEMBER ->
          List.of(1, 2, 3).forEach(r -> signatures.put(r, board.saysNotCast(r, 1)));
    }
    byte[] forged = new NotCast(signatures, board.proven(2, 5)).encode();
    cluster.conduct =
        (call, honest) ->
            call.is("/ballots") && call.toAuthority()
                ? Response.bytes(NotCast.STATUS, forged).now()
                : honest.get();
    assertInstanceOf(Verdict.Receipt.class, client.post(0, made).join());
  }
}
