package org.quorate.authority.voters;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quorate.authority.Attempt;
import org.quorate.net.Request;

class FailedRoundTest extends ClusterFixture {
  private int open(int member) throws Exception {
    Attempt voter = attempt(member);
    Request open = Request.post("/open", voter.openRequest(voter.order(Parties.ALL), null));
    return cluster.handle(1, open).get(30, TimeUnit.SECONDS).status();
  }

  @Test
  void whoeverARoundLetsInAndThenFailsIsTurnedBack() throws Exception {
    cluster.runClock();
    cluster.whenTimeIsRead =
        () -> {
          if (Stream.of(new Throwable().getStackTrace())
              .anyMatch(frame -> frame.getMethodName().equals("install"))) {
            throw new IllegalStateException("a planted failure");
          }
        };
    assertEquals(503, open(1));
    cluster.whenTimeIsRead = () -> {};
    assertEquals(200, open(2));
  }
}
