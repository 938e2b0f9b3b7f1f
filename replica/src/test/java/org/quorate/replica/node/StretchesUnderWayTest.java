package org.quorate.replica.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.quorate.net.Response;
import org.quorate.replica.sequencer.StretchMessage;
import org.quorate.replica.sequencer.StretchMessage.Kind;

class StretchesUnderWayTest {
  private final StretchesUnderWay underWay = new StretchesUnderWay();
  private final List<CompletableFuture<Response>> sent = new ArrayList<>();

  private void send(int to, Kind kind, int first) {
    underWay.sendUnlessRepeated(
        to,
        new StretchMessage(kind, first, 0, List.of()).encode(),
        () -> {
          sent.add(new CompletableFuture<>());
          return sent.getLast();
        });
  }

  @Test
  void anAnswerIsSentAgainOnlyOnceItsFirstCopyHasEnded() {
    send(1, Kind.STRETCHES, 0);
    send(1, Kind.STRETCHES, 0);
    assertEquals(1, sent.size());
    sent.getFirst().completeExceptionally(new IOException("cut off"));
    send(1, Kind.STRETCHES, 0);
    assertEquals(2, sent.size());
  }

  @Test
  void otherAnswersOtherPeersAndQuestionsAreNotHeldBack() {
    send(1, Kind.STRETCHES, 0);
    send(1, Kind.STRETCHES, 1);
    send(2, Kind.STRETCHES, 0);
    send(1, Kind.ASK_STRETCHES, 0);
    send(1, Kind.ASK_STRETCHES, 0);
    assertEquals(5, sent.size());
  }
}
