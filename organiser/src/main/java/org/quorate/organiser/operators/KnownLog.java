package org.quorate.organiser.operators;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.base.Futures;
import org.quorate.base.Json;
import org.quorate.client.addresses.AddressBook;
import org.quorate.client.addresses.Directory;
import org.quorate.client.addresses.Endpoints;
import org.quorate.client.health.ClosingState;
import org.quorate.client.orders.SignatureList;
import org.quorate.client.reading.BoardQuery;
import org.quorate.net.Endpoint;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Definition;

/**
 * What an authority's operator can learn of the log's deadline and close, even with the board off.
 * She believes a proof from any replica or server, her own counter, and t counters that agree. A
 * server that has restarted has no proof, and its counter still has the log on disk.
 *
 * @param replyTime how long an authority gets to answer
 */
record KnownLog(BoardQuery board, int self, Duration replyTime) {
  /** Stands for the close, which is later news than any deadline. */
  private static final Instant CLOSED = Instant.MAX;

  /** It waits for the other authorities only if no quorum of replicas answers within patience. */
  BoardQuery.Standing ask(Duration patience) throws IOException {
    AddressBook book = Directory.books(board.network(), definition()).get();
    List<List<CompletableFuture<Instant>>> counters = authorities().map(this::askCounter).toList();
    List<CompletableFuture<Instant>> own = counters.get(self - 1);
    List<CompletableFuture<Instant>> proofs =
        authorities().flatMap(j -> book.servers(j).stream()).flatMap(this::askServer).toList();

    BoardQuery.Standing log = board.standing(patience);
    Futures.awaitAll(own, replyTime);
    Futures.awaitAll(
        Stream.concat(proofs.stream(), counters.stream().flatMap(List::stream)).toList(),
        log.byQuorum() ? Duration.ZERO : replyTime);

    List<Instant> words = counters.stream().flatMap(one -> said(one).distinct()).toList();
    Stream<Instant> vouched =
        words.stream().filter(one -> Collections.frequency(words, one) >= definition().threshold());
    Optional<Instant> news =
        Stream.of(log.deadline().stream(), said(proofs), said(own), vouched)
            .flatMap(Function.identity())
            .filter(definition().closes()::isBefore)
            .max(Comparator.naturalOrder());
    return new BoardQuery.Standing(
        log.closed() || news.equals(Optional.of(CLOSED)),
        news.filter(CLOSED::isAfter),
        log.byQuorum());
  }

  private List<CompletableFuture<Instant>> askCounter(int authority) {
    Endpoint counter = Endpoints.counter(definition(), authority);
    return List.of(
        get(counter, ClosingState.DEADLINE, reply -> Json.read(reply.body(), Instant.class)),
        get(counter, SignatureList.PATH, reply -> reply.status() == 410 ? CLOSED : Instant.MIN));
  }

  private Stream<CompletableFuture<Instant>> askServer(Endpoint server) {
    return Stream.of(
        get(server, "/extension", board::readExtension),
        get(
            server,
            "/close",
            reply -> {
              board.readClose(reply);
              return CLOSED;
            }));
  }

  private CompletableFuture<Instant> get(
      Endpoint node, String path, Function<Response, Instant> read) {
    CompletableFuture<Response> reply = board.network().send(node, Request.get(path), replyTime);
    return Futures.linked(reply, reply.thenApplyAsync(read));
  }

  private static Stream<Instant> said(List<CompletableFuture<Instant>> answers) {
    return answers.stream().flatMap(answer -> Futures.answer(answer).stream());
  }

  private Stream<Integer> authorities() {
    return IntStream.rangeClosed(1, definition().authorities().size()).boxed();
  }

  private Definition definition() {
    return board.manifest().definition();
  }
}
