package org.quorate.replica.sequencer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.replica.sequencer.LocalBoard.ballots;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.base.DiskWatch;

/** The real runtime: threads, files and signatures. */
class SequencerTest {
  @TempDir Path folder;

  private static List<Integer> keys(List<Feed.Entry> entries) {
    return entries.stream().map(Feed.Entry::key).toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 7, 10})
  void everyReplicaCertifiesTheSameLogWithOneBallotPerMember(int size) throws IOException {
    try (LocalBoard board = new LocalBoard(size, folder)) {
      board.start(IntStream.rangeClosed(1, size).toArray());
      for (int batch = 0; batch < 20; batch++) {
        int origin = batch % size + 1;
        board.get(origin).submit(board.certify(origin, ballots(5 * batch, 5 * batch + 10)));
      }
      List<Integer> log = keys(board.awaitCertified(1, 106));
      assertEquals(IntStream.range(0, 105).boxed().toList(), log.stream().sorted().toList());
      for (int replica = 2; replica <= size; replica++) {
        assertEquals(log, keys(board.awaitCertified(replica, 106)));
      }
    }
  }

  @Test
  void goesOnWhenOneIsDownAndAnotherRestartsAndWhenAllRestart() throws IOException {
    try (LocalBoard board = new LocalBoard(4, folder)) {
      board.start(1, 2, 3);
      board.get(1).submit(board.certify(1, ballots(0, 3)));
      board.awaitCertified(2, 4);
      board.stop(2);
      board.start(2);
      board.get(2).submit(board.certify(2, ballots(3, 5)));
      board.awaitCertified(3, 6);
      board.stop(1, 2, 3);
      board.start(2, 3, 4);
      board.get(4).submit(board.certify(4, ballots(5, 6)));
      assertEquals(List.of(0, 1, 2, 3, 4, 5), keys(board.awaitCertified(4, 7)));
    }
  }

  @Test
  void refetchesACorruptedChainOfManyChunks() throws IOException {
    try (LocalBoard board = new LocalBoard(4, folder)) {
      board.start(1, 2, 3, 4);
      for (int batch = 0; batch < 200; batch++) {
        int origin = batch % 4 + 1;
        board.get(origin).submit(board.certify(origin, ballots(500 * batch, 500 * batch + 500)));
      }
      List<Integer> log = keys(board.awaitCertified(4, 100_001));
      board.stop(4);
      Path chain = board.data(4).resolve("chain");
      byte[] bytes = Files.readAllBytes(chain);
      bytes[bytes.length / 10] ^= 1;
      Files.write(chain, bytes);
      Files.delete(board.data(4).resolve("journal"));
      board.start(4);
      assertEquals(log, keys(board.awaitCertified(4, 100_001)));
    }
  }

  @Test
  void withoutAQuorumItIsNotReadyAndGivesNoHead() throws IOException {
    try (LocalBoard board = new LocalBoard(4, folder)) {
      board.start(1, 2);
      board.get(1).submit(board.certify(1, ballots(0, 1)));
      Feed feed = board.get(1).feed(1, 0).join();
      assertFalse(feed.ready());
      assertEquals(List.of(1L, 1L, 0L), List.of(feed.size(), feed.next(), feed.headSize()));
      CompletableFuture<Feed> waiting = board.get(2).feed(1, 0);
      Sequencer second = board.get(2);
      board.stop(2);
      assertTrue(waiting.handle((_, _) -> true).join());
      assertThrows(CompletionException.class, () -> second.feed(1, 0).join());
    }
  }

  @Test
  void ignoresNoiseAndCertificatesWithoutAValidQuorum() throws IOException {
    try (LocalBoard board = new LocalBoard(4, folder)) {
      board.start(1, 2, 3);
      Certificate real = board.certify(4, ballots(7, 8));
      List<Ack> forged = new ArrayList<>(real.acks());
      forged.set(0, new Ack(4, true, forged.getFirst().signature()));
      List<Ack> repeated = List.of(real.acks().get(0), real.acks().get(0), real.acks().get(1));
      Random random = new Random(1);
      for (int replica = 1; replica <= 3; replica++) {
        for (List<Ack> acks : List.of(forged, repeated, real.acks().subList(0, 2))) {
          Certificate bad = new Certificate(real.header(), acks);
          board.get(replica).submit(bad);
          board.get(replica).receive(4, new Envelope(List.of(bad), List.of(), List.of()).encode());
        }
        byte[] noise = new byte[100];
        random.nextBytes(noise);
        board.get(replica).receive(4, noise);
        board.get(replica).receive(99, noise);
      }
      board.get(1).submit(board.certify(1, ballots(0, 1)));
      assertEquals(List.of(0), keys(board.awaitCertified(2, 2)));
      assertEquals(List.of(), board.fatal);
    }
  }

  @Test
  void aFailedWriteIsFatalAndConfirmsNothing() throws Exception {
    LocalBoard board = new LocalBoard(1, folder);
    SimDisk disk = new SimDisk();
    CompletableFuture<Throwable> fatal = new CompletableFuture<>();
    try (Sequencer sequencer =
        Sequencer.start(
            board.config(1),
            disk,
            new DiskWatch(),
            (_, _) -> {},
            (_, _, _) -> {},
            fatal::complete)) {
      while (sequencer.feed(1, 0).join().headSize() == 0) {
        assertFalse(fatal.isDone());
      }
      disk.failAfter(0);
      sequencer.submit(board.certify(1, ballots(0, 1)));
      assertTrue(fatal.get(1, TimeUnit.MINUTES) instanceof SimDisk.Failure);
      assertThrows(CompletionException.class, () -> sequencer.feed(1, 1).join());
      assertEquals(1, sequencer.status().size());
    }
  }

  @Test
  void refusesAnotherReplicasFolderAndLeavesItWhole() throws IOException {
    try (LocalBoard board = new LocalBoard(4, folder)) {
      board.start(1);
      board.stop(1);
      long size = Files.size(board.data(1).resolve("chain"));
      IOException refusal =
          assertThrows(
              IOException.class,
              () ->
                  Sequencer.start(
                      board.config(2), board.data(1), (_, _) -> {}, (_, _, _) -> {}, _ -> {}));
      assertTrue(refusal.getMessage().contains("another election, replica or version"));
      assertEquals(size, Files.size(board.data(1).resolve("chain")));
    }
  }
}
