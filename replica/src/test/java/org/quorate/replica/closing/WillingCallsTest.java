package org.quorate.replica.closing;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.boardclient.closing.WillingSpans;
import org.quorate.boardclient.closing.Willingness;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.replica.worker.TestBoard;

@Timeout(240)
class WillingCallsTest {
  private static WillingSpans call(TestBoard board, int authority, int worker, String span) {
    try (Network own = HttpNetwork.node(board.election.authorityKeys(authority).tls(), 1)) {
      Request post = Request.post(Willingness.PATH + "5/" + span, new byte[0]);
      return WillingSpans.parse(board.insist(own, 1, worker, post).join().text()).orElseThrow();
    }
  }

  @Test
  void whatOneWorkerIsToldAnotherOfItsReplicaPassesOn(@TempDir Path folder) throws Exception {
    try (TestBoard board = new TestBoard(folder, 2).startAll()) {
      WillingSpans.Span first = call(board, 3, 1, Willingness.FIRST_CALL).own();
      call(board, 3, 1, first.from() + "/" + first.to());
      assertEquals(Map.of(3, first), call(board, 4, 2, Willingness.FIRST_CALL).others());
    }
  }
}
