package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.health.BoardClocks;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.Network;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Definition;

/** No process's links to other replicas grow with their workers. */
class IdleLinksTest {
  private static final int OTHERS = TestBoard.REPLICAS - 1;

  /** Until the log first grows, a sequencer that has started asks every witness for its head. */
  private static final String WITNESS = "/saved-checkpoint";

  private record Sent(int process, Endpoint to) {}

  private final List<Sent> sent = new CopyOnWriteArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void eachProcessCallsAndIsCalledByOneOfEachOtherReplica(int workers, @TempDir Path folder)
      throws IOException {
    try (TestBoard board = new TestBoard(folder, workers)) {
      Definition definition = board.manifest.definition();
      AtomicInteger started = new AtomicInteger();
      board.wrapper =
          wire -> {
            int process = started.getAndIncrement();
            Pin own = Pin.of(definition.replica(1 + process / (workers + 1)).pin());
            return counting(wire, process, own);
          };
      board.startAll();

      int twoRounds = 2 * started.get() * OTHERS;
      TestBoard.eventually(
          "the start's own calls end",
          () -> {
            List<Sent> all = List.copyOf(sent);
            List<Sent> last = all.subList(Math.max(0, all.size() - twoRounds), all.size());
            return last.size() == twoRounds
                && mostLinks(last, Sent::process) == OTHERS
                && mostLinks(last, Sent::to) == OTHERS;
          });
      assertEquals(2 * TestBoard.REPLICAS, askedTheTime(definition).size());
    }
  }

  private static List<Endpoint> askedTheTime(Definition definition) {
    List<Endpoint> asked = new ArrayList<>();
    BoardClocks.Sender silent =
        (to, _, _) -> {
          asked.add(to);
          return new CompletableFuture<>();
        };
    new BoardClocks(definition, () -> new AddressBook(definition), silent).poll(Instant.EPOCH);
    return asked;
  }

  private static long mostLinks(List<Sent> calls, Function<Sent, ?> end) {
    return Collections.max(
        calls.stream()
            .distinct()
            .collect(Collectors.groupingBy(end, Collectors.counting()))
            .values());
  }

  private Network counting(Network wire, int process, Pin own) {
    return new ForwardingNetwork(wire) {
      @Override
      public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
        if (!to.pin().equals(own) && !request.path().equals(WITNESS)) {
          sent.add(new Sent(process, to));
        }
        return super.send(to, request, timeout);
      }
    };
  }
}
