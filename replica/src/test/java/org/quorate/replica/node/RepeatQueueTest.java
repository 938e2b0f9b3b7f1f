package org.quorate.replica.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.quorate.consensus.Block;
import org.quorate.consensus.BlockId;
import org.quorate.consensus.Message;
import org.quorate.consensus.Status;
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
  void certificatesThatHaveArrivedRestAndHeadsDoNot() {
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

  private static Envelope saying(Message... messages) {
    return new Envelope(List.of(), List.of(messages), List.of());
  }

  private static Status status(long round) {
    return new Status(1, 1, 1, round, 0, 0, 0, false, 0, 0);
  }

  @Test
  void aBlockThatHasArrivedRestsAndOnlyTheLatestStatusFollows() {
    Block block = new Block(1, BlockId.GENESIS, new byte[0]);
    repeats.add(saying(block, status(2)));
    repeats.add(saying(block, status(1)));
    repeats.add(saying(status(2)));
    now = 100;
    arrival.complete(true);
    arrival.complete(true);
    now = 900;
    repeats.add(saying(block));
    assertEquals(List.of(saying(block, status(2)), saying(status(2)), saying(block)), sent);
  }

  @Test
  void certificatesGoInLargerLotsWhileTheyArrivePromptly() {
    List<Certificate> many = Collections.nCopies(100, CERTIFICATE.certificates().getFirst());
    for (long took : List.of(10L, 10L, 1000L, 1000L, 1000L)) {
      repeats.add(new Envelope(many, List.of(), List.of()));
      now += took;
      arrival.complete(true);
      now += 10_000;
    }
    assertEquals(
        List.of(4, 8, 16, 8, 4), sent.stream().map(one -> one.certificates().size()).toList());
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
