package org.quorate.operations.closing;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.quorate.base.Futures;
import org.quorate.base.Json;
import org.quorate.base.Require;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.boardclient.health.CountedDeadline;
import org.quorate.boardclient.reading.BoardQuery;
import org.quorate.net.Endpoint;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.operations.StatusProbe;
import org.quorate.protocol.definition.Definition;

/**
 * What the authorities know of the log's deadline and close, for when the board is off. It believes
 * a proof from any server, and t counters that agree. A server that was down may have no proof,
 * while its counter has the log on disk.
 */
public final class KnownLog {
  /** Stands for the close, which is later news than any deadline. */
  private static final Instant CLOSED = Instant.MAX;

  private final BoardQuery board;
  private final Definition definition;
  private final Duration replyTime;
  private final List<CompletableFuture<List<Instant>>> counters = new ArrayList<>();
  private final List<CompletableFuture<Instant>> proofs = new ArrayList<>();

  /** Asks every counter and server, and does not wait. */
  public KnownLog(BoardQuery board, Duration replyTime) {
    this.board = board;
    this.definition = board.manifest().definition();
    this.replyTime = replyTime;
    AddressBook book = Directory.books(board.network(), definition).get();
    for (int j = 1; j <= definition.authorities().size(); j++) {
      counters.add(get(Endpoints.counter(definition, j), CountedDeadline.PATH, this::readCounter));
      book.servers(j).stream().flatMap(this::askServer).forEach(proofs::add);
    }
  }

  /**
   * The replicas' word, with what the authorities add if no quorum has given it.
   *
   * @param own the authority whose counter is believed by itself and in any case, or 0
   */
  public BoardQuery.Standing with(BoardQuery.Standing log, int own) {
    var trusted = counters.subList(Math.max(0, own - 1), own);
    await(trusted, replyTime);
    await(
        Stream.<CompletableFuture<?>>concat(proofs.stream(), counters.stream()).toList(),
        log.byQuorum() ? Duration.ZERO : replyTime);
    List<Instant> words = said(counters).flatMap(List::stream).toList();
    Stream<Instant> vouched =
        words.stream().filter(one -> Collections.frequency(words, one) >= definition.threshold());
    List<Instant> news =
        Stream.of(
                log.deadline().stream(),
                said(trusted).flatMap(List::stream),
                log.byQuorum() ? Stream.<Instant>empty() : Stream.concat(said(proofs), vouched))
            .flatMap(Function.identity())
            .filter(definition.closes()::isBefore)
            .toList();
    return new BoardQuery.Standing(
        log.closed() || news.contains(CLOSED),
        news.stream().filter(CLOSED::isAfter).max(Comparator.naturalOrder()),
        log.byQuorum());
  }

  private static void await(List<? extends CompletableFuture<?>> answers, Duration limit) {
    Futures.join(Futures.gather(answers, limit), limit.plus(StatusProbe.LONGEST));
  }

  private List<Instant> readCounter(Response reply) {
    CountedDeadline said = Json.read(reply.body(), CountedDeadline.class);
    Require.that(board.manifest().idHex().equals(said.election()), "it counts another election");
    return said.closed() ? List.of(said.deadline(), CLOSED) : List.of(said.deadline());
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

  private <T> CompletableFuture<T> get(Endpoint node, String path, Function<Response, T> read) {
    CompletableFuture<Response> reply = board.network().send(node, Request.get(path), replyTime);
    return Futures.linked(reply, reply.thenApplyAsync(read));
  }

  private static <T> Stream<T> said(List<CompletableFuture<T>> answers) {
    return answers.stream().flatMap(answer -> Futures.answer(answer).stream());
  }
}
