package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.ByteWriter;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Unreachable;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Notice;
import org.quorate.replica.worker.EntrySources.Source;

/** Replica 1 looks for a batch that only replica 3 has, among liars that never finish an answer. */
class BatchFetcherTest {
  private static final int HOLDER = 3;
  private static final Set<Integer> LIARS = Set.of(6, 7);
  private static final int WORKERS_OF_A_LIAR = 50;
  private static final Duration PATIENCE = Duration.ofMillis(200);
  private static final Batch BATCH =
      Batch.of(6, 0, List.of(new ByteWriter().u16(0x0101).u32(7).bytes()));
  private static final List<Source> WANTED = List.of(new Source(BATCH.digest(), 6, 0, 0));

  private final List<CompletableFuture<Response>> held = new CopyOnWriteArrayList<>();
  private volatile boolean holderHasIt = true;

  /** A worker of one of those replicas that has the batch after all. Its siblings time out. */
  private volatile String survivor = "";

  private final List<Endpoint> timedOut = new CopyOnWriteArrayList<>();
  private Network network;
  private BatchFetcher fetcher;

  @BeforeEach
  void connect(@TempDir Path folder) throws IOException {
    LocalElection election = LocalElection.offline(3, 7).members(5).create(folder);
    Manifest manifest = election.folder().manifest();
    Definition definition = manifest.definition();
    AddressBook book = new AddressBook(definition);
    for (int liar : LIARS) {
      List<Notice.Change> added =
          IntStream.range(1, WORKERS_OF_A_LIAR)
              .<Notice.Change>mapToObj(
                  i -> new Notice.AddWorker("a" + liar + ":" + i, "b" + liar + ":" + i))
              .toList();
      book =
          book.with(
              Notice.sign(
                  manifest,
                  new Notice.Party(false, liar),
                  added,
                  election.replicaKeys(liar).signing()));
    }
    Network board =
        new ForwardingNetwork(HttpNetwork.client(1)) {
          @Override
          public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
            IntPredicate isAsked = r -> to.pin().equals(Pin.of(definition.replica(r).pin()));
            if (to.address().equals(survivor)) {
              return Response.ok(PeerProtocol.join(List.of(BATCH.encode()))).now();
            }
            if (!survivor.isEmpty() && LIARS.stream().anyMatch(isAsked::test)) {
              if (request.path().equals(PeerProtocol.FETCH)) {
                timedOut.add(to);
              }
              return CompletableFuture.failedFuture(new Unreachable("silent", true));
            }
            if (LIARS.stream().anyMatch(isAsked::test)) {
              CompletableFuture<Response> never = new CompletableFuture<>();
              held.add(never);
              return never;
            }
            boolean has = holderHasIt && isAsked.test(HOLDER);
            return Response.ok(PeerProtocol.join(has ? List.of(BATCH.encode()) : List.of())).now();
          }
        };
    network = Directory.of(board, manifest, book);
    fetcher = new BatchFetcher(new PeerPorts(definition, 1, network), 0);
  }

  @AfterEach
  void close() {
    network.close();
  }

  @Test
  void everySearchReachesTheHonestHolder() {
    for (int search = 0; search < 5; search++) {
      assertEquals(Set.of(BATCH.digest()), fetcher.fetch(WANTED, PATIENCE).keySet());
    }
  }

  @Test
  void aLiarIsWaitedForOnceHoweverManyWorkersItLists() {
    holderHasIt = false;
    assertEquals(Map.of(), fetcher.fetch(WANTED, PATIENCE));
    assertEquals(Map.of(), fetcher.mend(WANTED, PATIENCE));
    assertEquals(2 * LIARS.size(), held.size());
  }

  /** B953. Each of those waits would take a second of the replica's turn. */
  @Test
  void oneSilentWorkerOfAReplicaIsWaitedForAndNotEachInTurn() {
    holderHasIt = false;
    survivor = "b6:" + (WORKERS_OF_A_LIAR - 1);
    assertEquals(Set.of(BATCH.digest()), fetcher.fetch(WANTED, Duration.ofMinutes(1)).keySet());
    assertTrue(timedOut.size() <= LIARS.size(), timedOut.size() + " were waited for");
  }

  @Test
  void noRequestStaysOpenOnceItIsGivenUp() {
    holderHasIt = false;
    var _ = fetcher.fetch(WANTED, PATIENCE);
    assertFalse(held.isEmpty());
    assertTrue(held.stream().allMatch(CompletableFuture::isCancelled));
  }
}
