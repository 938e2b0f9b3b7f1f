package org.quorate.replica.node;

import static java.time.Instant.EPOCH;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.closing.Willingness;
import org.quorate.election.AuthorityAddresses;
import org.quorate.election.ReplicaAddresses;
import org.quorate.election.WorkerAddresses;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.net.Caller;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.Network;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Definition;
import org.quorate.replica.closing.WillingCalls;

class WillingAuthoritiesTest {
  private static Definition definition;

  private final List<WillingAuthorities> replicas =
      new ArrayList<>(Stream.generate(WillingAuthorities::new).limit(4).toList());

  /** Calls and answers that have left, and not arrived. */
  private final List<Runnable> onTheirWay = new ArrayList<>();

  private BiPredicate<Integer, Integer> isCut = (_, _) -> false;

  @BeforeAll
  static void define(@TempDir Path dir) throws IOException {
    definition = LocalElection.offline(7, 4).members(2).create(dir).folder().definition();
  }

  private Response call(int replica, Pin caller, String path) {
    return call(definition, replica, caller, path);
  }

  /** Through a new worker, since one keeps nothing. */
  private Response call(Definition election, int replica, Pin caller, String path) {
    WillingCalls worker =
        new WillingCalls(
            election,
            (authority, deadline, span) ->
                CompletableFuture.completedFuture(
                    replicas.get(replica - 1).answer(authority, deadline, span)));
    return worker
        .handle(new Request("POST", path, new byte[0], Map.of(), new Caller(0, caller)))
        .join();
  }

  private Willingness begin(int authority, long deadline) {
    AddressBook book = new AddressBook(definition);
    List<Endpoint> ports =
        IntStream.rangeClosed(1, 4).mapToObj(r -> book.publicPort(r, 0)).toList();
    Pin own = Pin.of(definition.authority(authority).pin());
    Network network =
        new ForwardingNetwork(null) {
          @Override
          public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
            int replica = 1 + ports.indexOf(to);
            CompletableFuture<Response> reply = new CompletableFuture<>();
            if (!isCut.test(authority, replica)) {
              onTheirWay.add(
                  () -> {
                    Response answer = call(replica, own, request.path());
                    onTheirWay.add(() -> reply.complete(answer));
                  });
            }
            return reply;
          }
        };
    return new Willingness(
        definition, authority, () -> book, network, Instant.ofEpochMilli(deadline));
  }

  private void assertAllLearnIt(List<Willingness> four) {
    for (int round = 0; round < 6; round++) {
      four.forEach(Willingness::tell);
      while (!onTheirWay.isEmpty()) {
        onTheirWay.removeFirst().run();
      }
    }
    four.forEach(one -> assertTrue(one.isShared()));
  }

  /** Calls and answers are delayed and reordered, and replicas restart. */
  @Test
  void onlyOneOfFourThatWereWillingAtOnceLearnsThatAndInTheEndAllOfThem() {
    int learned = 0;
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      Map<Integer, Willingness> willing = new TreeMap<>();
      Set<Willingness> together = new HashSet<>();
      for (int step = 0; step < 4000; step++) {
        int j = 1 + random.nextInt(5);
        int what = random.nextInt(1000);
        if (what < 1) {
          replicas.set(random.nextInt(4), new WillingAuthorities());
        } else if (what < 12) {
          willing.compute(j, (_, was) -> was == null ? begin(j, random.nextInt(10) / 9) : null);
          var now = willing.values().stream().filter(one -> one.deadline().equals(EPOCH)).toList();
          together.addAll(now.size() >= 4 ? now : List.of());
        } else if (what < 150 && willing.containsKey(j)) {
          willing.get(j).tell();
          if (willing.get(j).isShared() && willing.get(j).deadline().equals(EPOCH)) {
            assertTrue(together.contains(willing.get(j)), "seed " + seed);
            learned++;
          }
        } else if (!onTheirWay.isEmpty()) {
          onTheirWay.remove(random.nextInt(onTheirWay.size())).run();
        }
      }
      willing.values().removeIf(one -> !one.deadline().equals(EPOCH));
      assertAllLearnIt(
          IntStream.rangeClosed(1, 4).mapToObj(j -> willing.getOrDefault(j, begin(j, 0))).toList());
    }
    assertTrue(learned > 100, "learned " + learned);
  }

  @Test
  void itIsEnoughThatEachReachesAQuorum() {
    isCut = Integer::equals;
    assertAllLearnIt(IntStream.rangeClosed(1, 4).mapToObj(j -> begin(j, 0)).toList());
  }

  /** Two of three suffice. Both call replica 4's workers, and each its own one of the others'. */
  @Test
  void itIsEnoughThatEachReachesSomeWorkerOfEveryReplica(@TempDir Path dir) throws IOException {
    Iterator<String> free = IntStream.range(100, 200).mapToObj(p -> "127.0.0.1:" + p).iterator();
    Supplier<WorkerAddresses> worker = () -> new WorkerAddresses(free.next(), free.next());
    Definition split =
        LocalElection.builder(
                Stream.generate(() -> AuthorityAddresses.single(free.next())).limit(3).toList(),
                Stream.generate(
                        () ->
                            new ReplicaAddresses(List.of(worker.get(), worker.get()), free.next()))
                    .limit(4)
                    .toList())
            .members(2)
            .create(dir)
            .folder()
            .definition();
    AddressBook book = new AddressBook(split);
    List<Willingness> two = new ArrayList<>();
    for (int j = 1; j <= 2; j++) {
      int lost = j - 1;
      List<Endpoint> cut = Stream.of(1, 2, 3).map(r -> book.publicPort(r, lost)).toList();
      Pin own = Pin.of(split.authority(j).pin());
      Network network =
          new ForwardingNetwork(null) {
            @Override
            public CompletableFuture<Response> send(Endpoint to, Request post, Duration timeout) {
              int replica =
                  IntStream.rangeClosed(1, 4)
                      .filter(r -> book.publicPorts(r).contains(to))
                      .findAny()
                      .orElseThrow();
              return cut.contains(to)
                  ? new CompletableFuture<>()
                  : call(split, replica, own, post.path()).now();
            }
          };
      two.add(new Willingness(split, j, () -> book, network, EPOCH));
    }
    for (int round = 0; round < 20; round++) {
      two.forEach(Willingness::tell);
    }
    assertTrue(two.stream().allMatch(Willingness::isShared), "each reaches every replica");
  }

  @Test
  void itRefusesStrangersAndOtherPaths() {
    String path = Willingness.PATH + "1/0";
    assertEquals(403, call(1, null, path + "/0").status());
    assertEquals(403, call(1, Pin.of(definition.replica(1).pin()), path + "/0").status());
    Pin authority = Pin.of(definition.authority(1).pin());
    assertThrows(IllegalArgumentException.class, () -> call(1, authority, path));
  }
}
