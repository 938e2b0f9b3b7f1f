package org.quorate.boardclient.reading;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.quorate.base.Futures;
import org.quorate.base.Waves;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.net.Cancel;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.entries.Close;
import org.quorate.protocol.entries.Extension;
import org.quorate.tlog.SignedHead;

/** Puts one question to every replica, for a command that needs the board's present state. */
public record BoardQuery(Manifest manifest, Network network) {
  /** A replica holds a post for up to 10 s while it waits for the receipt. */
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(12);

  private static final Duration RETRY_GAP = Duration.ofMillis(300);

  /** How long a replica's worker is waited for alone, at most. */
  private static final Duration NEXT_WAVE = Duration.ofSeconds(1);

  /** With too few answers after this long, it asks whether the replicas have moved. */
  private static final Duration SEARCH_AFTER = Duration.ofMillis(500);

  /** A proven close entry, and its position. */
  public record Closed(Close entry, long position) {}

  /** A proven amendment's entry, and its position. */
  public record Logged(byte[] entry, long position) {}

  /** As {@link #closed} and {@link #provenDeadline} give them, and whether a quorum answered. */
  public record Standing(boolean closed, Optional<Instant> deadline, boolean byQuorum) {}

  /**
   * Asks each replica until it gives an answer that {@code read} accepts, and returns once enough
   * have, or with fewer when patience ends.
   *
   * @param read throws IllegalArgumentException to have the replica asked again
   */
  public <T> List<T> ask(Request request, Function<Response, T> read, int enough, Duration patience)
      throws IOException {
    Round<T> round = new Round<>(this, request, read, enough);
    run(List.of(round), patience);
    return round.answers();
  }

  /** Runs them together, within one patience. */
  private void run(List<Round<?>> rounds, Duration patience) throws IOException {
    rounds.forEach(round -> round.askAll(patience));
    Cancel search =
        network.after(SEARCH_AFTER, () -> rounds.forEach(round -> round.search(patience)));
    try {
      CompletableFuture.allOf(
              rounds.stream().map(round -> round.done).toArray(CompletableFuture<?>[]::new))
          .get(patience.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      // The caller sees that there are too few.
    } catch (InterruptedException e) {
      throw Futures.interrupted();
    } finally {
      rounds.forEach(round -> round.done.complete(null));
      search.cancel();
    }
  }

  /** As {@link #ask}, but fails unless a quorum answers. */
  public <T> List<T> askQuorum(Request request, Function<Response, T> read, Duration patience)
      throws IOException {
    int quorum = manifest.definition().quorum();
    List<T> answers = ask(request, read, quorum, patience);
    if (answers.size() < quorum) {
      throw new IOException(
          "%d replicas answered within %d s, and the board needs %d. See `quorate status`."
              .formatted(answers.size(), patience.toSeconds(), quorum));
    }
    return answers;
  }

  /** The highest certified head among a quorum's answers. */
  public SignedHead highestHead(Duration patience) throws IOException {
    return askQuorum(
            Request.get("/checkpoint"), reply -> manifest.policy().verify(reply.body()), patience)
        .stream()
        .max(Comparator.comparingLong(SignedHead::size))
        .orElseThrow();
  }

  /** The close entry, if one of a quorum proves it in time. */
  public Optional<Closed> closed(Duration patience) throws IOException {
    return closeOrNone(patience).stream().flatMap(Optional::stream).findAny();
  }

  /** What a quorum says of the close, or as many replicas as answer in time. */
  public List<Optional<Closed>> closeOrNone(Duration patience) throws IOException {
    Round<Optional<Closed>> closes = provenOrNone("/close", this::readClose);
    run(List.of(closes), patience);
    return closes.answers();
  }

  /** Asks for the close and for the latest extension at once. */
  public Standing standing(Duration patience) throws IOException {
    Round<Optional<Closed>> closes = provenOrNone("/close", this::readClose);
    Round<Optional<Instant>> extensions = provenOrNone("/extension", this::readExtension);
    run(List.of(closes, extensions), patience);
    return new Standing(
        closes.answers().stream().anyMatch(Optional::isPresent),
        latest(extensions),
        Math.min(closes.answers().size(), extensions.answers().size())
            >= manifest.definition().quorum());
  }

  /** Throws IllegalArgumentException unless the answer to {@code GET /close} proves a close. */
  public Closed readClose(Response reply) {
    Proven proven = Proven.decode(reply.body());
    return new Closed(
        Close.decode(manifest, proven.entry()), proven.verify(manifest.policy()).index());
  }

  /** The deadline of the latest extension that one of a quorum proves in time. */
  public Optional<Instant> provenDeadline(Duration patience) throws IOException {
    Round<Optional<Instant>> extensions = provenOrNone("/extension", this::readExtension);
    run(List.of(extensions), patience);
    return latest(extensions);
  }

  private static Optional<Instant> latest(Round<Optional<Instant>> extensions) {
    return extensions.answers().stream().flatMap(Optional::stream).max(Comparator.naturalOrder());
  }

  /** The deadline that an answer to {@code GET /extension} proves, or IllegalArgumentException. */
  public Instant readExtension(Response reply) {
    Proven proven = Proven.decode(reply.body());
    proven.verify(manifest.policy());
    return Extension.decode(manifest, proven.entry()).deadline();
  }

  /** The amendment that activated this spare. Call it only for one that is activated. */
  public Logged activation(int spare, Duration patience) throws IOException {
    return entryAt("/spares/" + spare, reply -> readActivation(spare, reply), patience);
  }

  /** The amendment that revoked this code. Call it only for one that is revoked. */
  public Logged revocation(int code, Duration patience) throws IOException {
    return entryAt(
        "/members/" + code, reply -> readAmendment(reply, one -> one.revoke() == code), patience);
  }

  private Logged entryAt(String path, Function<Response, Logged> read, Duration patience)
      throws IOException {
    return ask(Request.get(path), read, 1, patience).stream()
        .findAny()
        .orElseThrow(
            () ->
                new IOException("the board did not answer within " + patience.toSeconds() + " s"));
  }

  /** Whether a quorum answers in time, and none of it proves that this spare is activated. */
  public boolean lacksActivation(int spare, Duration patience) throws IOException {
    var round = provenOrNone("/spares/" + spare, reply -> readActivation(spare, reply));
    run(List.of(round), patience);
    List<Optional<Logged>> answers = round.answers();
    return answers.size() >= manifest.definition().quorum()
        && answers.stream().allMatch(Optional::isEmpty);
  }

  private Logged readActivation(int spare, Response reply) {
    return readAmendment(reply, one -> one.activate() == spare);
  }

  private Logged readAmendment(Response reply, Predicate<Amendment> isWanted) {
    Proven proven = Proven.decode(reply.body());
    long position = proven.verify(manifest.policy()).index();
    if (!isWanted.test(Amendment.claimed(proven.entry()))) {
      throw new IllegalArgumentException("the amendment is for another code");
    }
    return new Logged(proven.entry(), position);
  }

  private <T> Round<Optional<T>> provenOrNone(String path, Function<Response, T> read) {
    Function<Response, Optional<T>> orNone =
        reply -> reply.status() == 404 ? Optional.empty() : Optional.of(read.apply(reply));
    return new Round<>(this, Request.get(path), orNone, manifest.definition().quorum());
  }

  private static final class Round<T> {
    final Map<Integer, T> answers = new ConcurrentHashMap<>();
    final CompletableFuture<Void> done = new CompletableFuture<>();

    /** How many workers each replica had when it was last searched. */
    private final Map<Integer, Integer> known = new ConcurrentHashMap<>();

    private final BoardQuery board;
    private final Supplier<AddressBook> books;
    private final Request request;
    private final Function<Response, T> read;
    private final int enough;

    Round(BoardQuery board, Request request, Function<Response, T> read, int enough) {
      this.board = board;
      this.books = Directory.books(board.network, board.manifest.definition());
      this.request = request;
      this.read = read;
      this.enough = enough;
    }

    List<T> answers() {
      return List.copyOf(answers.values());
    }

    void askAll(Duration patience) {
      for (int r = 1; r <= board.manifest.definition().replicas().size(); r++) {
        if (!answers.containsKey(r)) {
          askReplica(r, patience);
        }
      }
    }

    /** A request to an old address may take long to fail, so it does not wait for that. */
    void search(Duration patience) {
      Directory directory = Directory.within(board.network).orElse(null);
      if (!done.isDone() && directory != null) {
        Futures.then(
            directory.askAuthorities(),
            (moved, _) -> {
              if (Boolean.TRUE.equals(moved)) {
                askAll(patience);
              }
            });
      }
    }

    /** Every worker is asked within a third of the patience, which leaves it the rest to answer. */
    void askReplica(int replica, Duration patience) {
      int workers = books.get().publicPorts(replica).size();
      known.put(replica, workers);
      Duration step = Waves.step(workers, patience.dividedBy(3), NEXT_WAVE);
      var _ =
          Waves.first(
              workers,
              step,
              board.network::after,
              worker -> ask(replica, worker, workers, patience));
    }

    /** Gives a worker's first reply, and asks it again until its replica has given an answer. */
    CompletableFuture<T> ask(int replica, int worker, int among, Duration patience) {
      if (done.isDone() || answers.containsKey(replica)) {
        return CompletableFuture.failedFuture(new CancellationException());
      }
      CompletableFuture<T> reply =
          board
              .network
              .send(books.get().publicPort(replica, worker), request, REPLY_TIMEOUT)
              .thenApplyAsync(read);
      Futures.then(
          reply,
          (answer, _) -> {
            if (answer != null) {
              answers.put(replica, answer);
              if (answers.size() >= enough) {
                done.complete(null);
              }
            } else if (!done.isDone()) {
              board.network.after(RETRY_GAP, () -> askAgain(replica, worker, among, patience));
            }
          });
      return reply;
    }

    /** If a notice has added workers meanwhile, one new search takes the place of all these. */
    void askAgain(int replica, int worker, int among, Duration patience) {
      if (books.get().publicPorts(replica).size() == among) {
        var _ = ask(replica, worker, among, patience);
      } else if (known.remove(replica, among)) {
        askReplica(replica, patience);
      }
    }
  }
}
