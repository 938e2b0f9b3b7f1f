package org.quorate.replica.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.quorate.replica.sequencer.BatchHeader;
import org.quorate.replica.sequencer.Certificate;
import org.quorate.replica.sequencer.Envelope;
import org.quorate.replica.sequencer.HeadVote;
import org.quorate.replica.sequencer.Item;

class RepeatQueueTest {
  private static final BatchHeader BATCH =
      new BatchHeader(1, 0, List.of(new Item(Item.Kind.BALLOT, 0, new byte[32])));
  private static final Envelope CERTIFICATE =
      new Envelope(List.of(new Certificate(BATCH, List.of())), List.of(), List.of());

  private final List<Envelope> sent = new ArrayList<>();
  private CompletableFuture<Boolean> arrival = new CompletableFuture<>();
  private long now;
  private final RepeatQueue repeats = new RepeatQueue(this::send, () -> now);

  private CompletableFuture<?> send(Envelope envelope) {
    sent.add(envelope);
    arrival = new CompletableFuture<>();
    return arrival;
  }

  private static Envelope of(HeadVote... votes) {
    return new Envelope(List.of(), List.of(), List.of(votes));
  }

  private static HeadVote vote(long size) {
    return new HeadVote(size, new byte[64], true);
  }

  @Test
  void whatComesMeanwhileFollowsOnce() {
    HeadVote first = vote(1);
    HeadVote second = vote(2);
    List.of(first, second, second, first, second).forEach(vote -> repeats.add(of(vote)));
    assertEquals(List.of(of(first)), sent);
    arrival.complete(true);
    arrival.complete(true);
    assertEquals(List.of(of(first), of(first, second)), sent);
  }

  @Test
  void certificatesThatHaveArrivedRestAndNothingElseDoes() {
    repeats.add(CERTIFICATE);
    now = 1000;
    arrival.complete(true);
    now = 8999;
    Envelope other = of(vote(1));
    repeats.add(CERTIFICATE);
    repeats.add(other);
    arrival.complete(true);
    now = 9000;
    repeats.add(CERTIFICATE);
    assertEquals(List.of(CERTIFICATE, other, CERTIFICATE), sent);
  }

  @Test
  void thoseThatWereLostDoNotRest() {
    repeats.add(CERTIFICATE);
    now = 5000;
    arrival.completeExceptionally(new IOException("cut off"));
    repeats.add(CERTIFICATE);
    assertEquals(List.of(CERTIFICATE, CERTIFICATE), sent);
  }
}
