package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.quorate.net.Hold;
import org.quorate.net.Request;
import org.quorate.net.Response;

class AckBeatsTest {
  @Test
  void aBatchHasABeatInEachGapUntilItsAckLeaves() {
    AtomicLong nanos = new AtomicLong();
    AtomicInteger heard = new AtomicInteger();
    AckBeats beats = new AckBeats(nanos::get);
    CompletableFuture<Response> ack = new CompletableFuture<>();
    var _ =
        beats
            .around(_ -> ack)
            .handle(Request.get("/").withHold(new Hold(_ -> heard.incrementAndGet())));
    for (int gaps = 0; gaps < 20; gaps++) {
      beats.tick();
      beats.tick();
      assertEquals(Math.min(gaps, 10), heard.get());
      nanos.addAndGet(AckBeats.GAP.toNanos());
      if (gaps == 10) {
        ack.complete(Response.ok(new byte[0]));
      }
    }
  }

  @Test
  void anOriginDoesNotListenToBeatsForEver() {
    Hold hold = AckBeats.listening();
    for (int beat = 0; beat < AckBeats.MOST; beat++) {
      hold.beat(new byte[1]);
    }
    assertThrows(IllegalArgumentException.class, () -> hold.beat(new byte[1]));
  }
}
