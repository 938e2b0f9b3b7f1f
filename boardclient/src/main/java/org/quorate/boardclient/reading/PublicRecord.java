package org.quorate.boardclient.reading;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.base.RecentMedian;
import org.quorate.net.Network;
import org.quorate.net.Pin;
import org.quorate.protocol.definition.Definition;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Tile;

/**
 * The public record, wherever it is served from. Questions go to the sources in turn. One that is
 * dead, slow, behind or lying is passed over at once and then rested, so one good source is enough.
 * Thread-safe; calls block.
 */
public final class PublicRecord implements AutoCloseable {
  /** The least wait before a second source is asked too: above a round trip between continents. */
  private static final Duration LEAST_PATIENCE = Duration.ofMillis(250);

  /** The most, so that late answers cannot make readers patient with a stalling source. */
  private static final Duration MOST_PATIENCE = Duration.ofSeconds(2);

  /** How long a bundle's source may be silent before any bundle has shown the link's speed. */
  private static final Duration FIRST_SILENCE = Duration.ofSeconds(1);

  /** The same on the slowest links, where an answer may queue behind one that was given up. */
  private static final Duration MOST_SILENCE = Duration.ofSeconds(5);

  /** For each MiB of a long download. A source that takes longer is slow. */
  private static final Duration HURRIED = Duration.ofSeconds(10);

  /** How long a slow source is first used before the others are tried again. */
  private static final Duration FIRST_TURN = Duration.ofSeconds(20);

  /** The last turn has 11 hours. */
  private static final int MAX_ROUNDS = 12;

  /** In bytes: more than any refusal, and less than the thinnest link carries in a turn. */
  private static final int LEAST_DELIVERY = 16 << 10;

  /** So few entries come as quickly as a head does. */
  private static final int FEW_ENTRIES = 16;

  /** A reader's first part of a bundle, which any link carries before its source seems silent. */
  private static final int FIRST_ENTRIES = 2;

  /**
   * Copies of an answer slow each other on a thin link, so each that is under way doubles the wait
   * before the next is asked for, this often at most.
   */
  private static final int MAX_DOUBLINGS = 3;

  /** A source is late once it has taken this many times the usual answer. */
  private static final int LATE_FACTOR = 4;

  /** Reads from one source and checks what it read. It may run on several sources at once. */
  @FunctionalInterface
  public interface Question<T> {
    /** Throws IOException or IllegalArgumentException if this source has no right answer. */
    T ask(RecordSource source) throws IOException;
  }

  private final Supplier<List<RecordSource>> sources;
  private final NearOwner near;
  private final Map<RecordSource, SourceHealth> standings = new ConcurrentHashMap<>();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final AtomicInteger turn = new AtomicInteger(ThreadLocalRandom.current().nextInt());
  private final DownloadWindow window = new DownloadWindow();
  private final Portion portion = new Portion(FIRST_ENTRIES, Tile.WIDTH);
  private final RecentMedian usualNanos = new RecentMedian(15, 0);

  /** The list may grow. */
  PublicRecord(Supplier<List<RecordSource>> sources) {
    this(sources, NearOwner.none());
  }

  PublicRecord(Supplier<List<RecordSource>> sources, NearOwner near) {
    this.sources = sources;
    this.near = near;
  }

  public static PublicRecord of(List<? extends RecordSource> sources) {
    if (sources.isEmpty()) {
      throw new IllegalArgumentException("a record needs a source");
    }
    List<RecordSource> fixed = List.copyOf(sources);
    return new PublicRecord(() -> fixed);
  }

  public static PublicRecord folder(Path folder) {
    if (!Files.isDirectory(folder)) {
      throw new IllegalArgumentException(
          folder + " is not a folder; give the record's folder or its http(s) address");
    }
    return of(List.of(new FolderSource(folder)));
  }

  /** The record at an http or https URL, or else in a folder. */
  public static PublicRecord at(String folderOrUrl) {
    return folderOrUrl.startsWith("http://") || folderOrUrl.startsWith("https://")
        ? of(List.of(new WebSource(URI.create(folderOrUrl))))
        : folder(Path.of(folderOrUrl));
  }

  /**
   * The record on every worker of every replica, over pinned TLS. The network stays the caller's.
   */
  public static PublicRecord replicas(Definition definition, Network network) {
    return new PublicRecord(new WorkerSources(definition, network));
  }

  /** The same for an authority, which takes bundles from its own replica first, if it has one. */
  public static PublicRecord replicas(Definition definition, Network network, int authority) {
    int own = definition.ownReplica(authority);
    return new PublicRecord(
        new WorkerSources(definition, network),
        new NearOwner(own == 0 ? null : Pin.of(definition.replica(own).pin()), System::nanoTime));
  }

  public List<RecordSource> sources() {
    return sources.get();
  }

  /** The folder, if the record is a local one. */
  public Optional<Path> localFolder() {
    return hasOneSource() && sources().getFirst() instanceof FolderSource local
        ? Optional.of(local.folder())
        : Optional.empty();
  }

  private boolean hasOneSource() {
    return sources().size() == 1;
  }

  /** A file from the first source that has it, unchecked. */
  public byte[] read(String path, int maxBytes) throws IOException {
    return ask(source -> source.read(path, maxBytes));
  }

  /**
   * The first right answer. A further source is asked whenever one fails or is late.
   *
   * @throws IOException once every source has failed; a {@link BadRecordException} if any of them
   *     gave a wrong answer, which is confirmed if all did
   */
  public <T> T ask(Question<T> question) throws IOException {
    if (hasOneSource()) {
      return askInTurn(question);
    }
    return hedged(
        inTurn(),
        source -> timed(source, question),
        (_, answers, factor) ->
            answers.poll(
                Math.min(factor * patienceNanos(), MOST_SILENCE.toNanos()), TimeUnit.NANOSECONDS),
        new ArrayList<>());
  }

  /** Makes the question for some entries of one bundle. Its answer may go on past them. */
  interface ForEntries {
    Question<Entries> of(long from, long to) throws IOException;
  }

  /**
   * Entries of one bundle, which may take minutes on a thin link. So they come from nodes in parts,
   * until those have shown that the link carries a whole bundle quickly.
   */
  Entries askForEntries(long from, long to, ForEntries questions) throws IOException {
    if (localFolder().isPresent() || to - from <= FEW_ENTRIES) {
      return ask(questions.of(from, to)).slice(from, to);
    }
    boolean inParts = sources().stream().allMatch(RecordSource::servesEntries);
    List<byte[]> entries = new ArrayList<>();
    List<Hash> leaves = new ArrayList<>();
    try (DownloadWindow.Slot _ = window.enter(from / Tile.WIDTH)) {
      for (long next = from; next < to; next = from + entries.size()) {
        Entries part = inParts ? nextPart(next, to, questions) : measured(next, to, questions);
        entries.addAll(part.entries());
        leaves.addAll(part.leaves());
      }
    } catch (InterruptedException e) {
      throw Futures.interrupted();
    }
    return new Entries(from, entries, leaves).slice(from, to);
  }

  /** A part that no source delivers may be too much for the link, so the least is tried too. */
  private Entries nextPart(long from, long to, ForEntries questions) throws IOException {
    try {
      return measured(from, Math.min(to, from + portion.size()), questions);
    } catch (BadRecordException | InterruptedIOException e) {
      throw e;
    } catch (IOException e) {
      portion.startAgain();
      return measured(from, Math.min(to, from + FIRST_ENTRIES), questions);
    }
  }

  private Entries measured(long from, long to, ForEntries questions) throws IOException {
    Question<Entries> question = questions.of(from, to);
    long began = System.nanoTime();
    Entries part = download(from / Tile.WIDTH, question);
    long took = System.nanoTime() - began;
    portion.came(part.entries().size(), took);
    window.measure(Duration.ofNanos(took), part.entries().size() >= Tile.WIDTH / 2);
    return part;
  }

  /**
   * As {@link #ask}, for what may take seconds on a slow link. A second copy would only halve the
   * speed there, so a source is late only if it falls silent or takes far longer than the others,
   * and the first right answer stops the rest.
   */
  private <T> T download(long bundle, Question<T> question) throws IOException {
    if (hasOneSource()) {
      return askInTurn(question);
    }
    Object first = near.first();
    List<SourceHealth> order = inTurnFor(bundle, first);
    long began = near.now();
    List<Future<T>> asked = new ArrayList<>();
    try {
      return hedged(order, source -> judged(source, question), this::whileArriving, asked);
    } finally {
      asked.forEach(loser -> loser.cancel(true));
      if (first != null) {
        near.ended(began);
      }
    }
  }

  private <T> @Nullable Future<T> whileArriving(
      RecordSource source, CompletionService<T> answers, int factor) throws InterruptedException {
    Optional<Duration> usual = window.usual();
    long limit =
        factor
            * usual.map(one -> one.multipliedBy(LATE_FACTOR)).orElseGet(window::patience).toNanos();
    long silence =
        Math.clamp(
            factor * usual.map(one -> one.multipliedBy(2)).orElse(FIRST_SILENCE).toNanos(),
            patienceNanos(),
            MOST_SILENCE.toNanos());
    long began = System.nanoTime();
    while (true) {
      long before = source.bytesReceived();
      Future<T> done = answers.poll(silence, TimeUnit.NANOSECONDS);
      if (done != null || source.bytesReceived() == before || System.nanoTime() - began > limit) {
        return done;
      }
    }
  }

  private interface Attempt<T> {
    T at(SourceHealth source) throws IOException;
  }

  /** Waits for any answer, and gives null once the source that was asked last is late. */
  private interface Wait<T> {
    @Nullable Future<T> on(RecordSource last, CompletionService<T> answers, int factor)
        throws InterruptedException;
  }

  private <T> T hedged(
      List<SourceHealth> untried, Attempt<T> attempt, Wait<T> wait, List<Future<T>> asked)
      throws IOException {
    CompletionService<T> answers = new ExecutorCompletionService<>(threads);
    IdentityHashMap<Future<T>, SourceHealth> sourceOf = new IdentityHashMap<>();
    List<SourceHealth> failed = new ArrayList<>();
    IOException failure = null;
    // Only first attempts keep it waiting, so asking again never makes a failure take longer.
    Set<SourceHealth> undecided = new HashSet<>(untried);
    for (int pending = 0; !undecided.isEmpty(); ) {
      try {
        Future<T> done;
        if (untried.isEmpty()) {
          // The one that is left may be a liar, and those that failed may be back.
          done = answers.poll(MOST_SILENCE.toNanos(), TimeUnit.NANOSECONDS);
          if (done == null) {
            untried.addAll(failed);
            failed.clear();
            continue;
          }
        } else {
          SourceHealth next = takeBest(untried);
          asked.add(answers.submit(() -> attempt.at(next)));
          sourceOf.put(asked.getLast(), next);
          done = wait.on(next.source, answers, 1 << Math.min(pending++, MAX_DOUBLINGS));
          if (done == null) {
            next.failed();
            continue;
          }
        }
        pending--;
        try {
          return Futures.awaitIo(done);
        } catch (IOException e) {
          failure = worse(failure, e);
          failed.add(Objects.requireNonNull(sourceOf.remove(done)));
          undecided.remove(failed.getLast());
        }
      } catch (InterruptedException e) {
        throw Futures.interrupted();
      } catch (RejectedExecutionException e) {
        throw new InterruptedIOException("the record has been closed");
      }
    }
    throw allFailed(Objects.requireNonNull(failure));
  }

  /**
   * As {@link #ask}, but one source at a time on this thread: for long downloads that go on where
   * they stopped. In each round every source may show that it is quick, and then each slow one has
   * a turn. Turns double, so a liar's wrong bytes cannot make an honest source start over for ever.
   * It fails after a round in which no source has delivered anything.
   */
  public <T> T askInTurn(Question<T> question) throws IOException {
    List<SourceHealth> usable = inTurn();
    if (usable.size() == 1) {
      return judged(usable.getFirst(), question);
    }
    IOException failure = null;
    boolean delivered = true;
    for (int round = 0; delivered && round < MAX_ROUNDS; round++) {
      delivered = false;
      Duration time = FIRST_TURN.multipliedBy(1L << round);
      List<SourceHealth> untried = new ArrayList<>(usable);
      List<SourceHealth> slow = new ArrayList<>();
      while (!untried.isEmpty() || !slow.isEmpty()) {
        boolean hurried = !untried.isEmpty();
        SourceHealth next = takeBest(hurried ? untried : slow);
        RecordSource limited = hurried ? next.source.within(HURRIED) : next.source.forTurn(time);
        long began = System.nanoTime();
        try {
          return judged(next, _ -> question.ask(limited));
        } catch (IOException e) {
          failure = worse(failure, e);
          delivered |= limited.bytesReceived() >= LEAST_DELIVERY;
          if (e instanceof BadRecordException) {
            usable.remove(next);
          } else if (hurried && System.nanoTime() - began >= HURRIED.toNanos()) {
            slow.add(next);
          }
        }
      }
    }
    throw allFailed(Objects.requireNonNull(failure));
  }

  /** Threads for this record's readers. They are interrupted when it is closed. */
  ExecutorService threads() {
    return threads;
  }

  /** Neighbours have different owners, so a fail-over leaves a bad one, however many it runs. */
  private List<SourceHealth> inTurn() {
    List<List<RecordSource>> owners = byOwner();
    int now = turn.getAndIncrement();
    Collections.rotate(owners, -Math.floorMod(now, owners.size()));
    List<SourceHealth> order = new ArrayList<>();
    int most = owners.stream().mapToInt(List::size).max().orElse(0);
    for (int i = 0; i < most; i++) {
      for (List<RecordSource> own : owners) {
        if (i < own.size()) {
          RecordSource next = own.get(Math.floorMod((long) now / owners.size() + i, own.size()));
          order.add(standings.computeIfAbsent(next, SourceHealth::new));
        }
      }
    }
    return order;
  }

  /** Those that store the bundle lead, and among them the sources of that owner. */
  List<SourceHealth> inTurnFor(long bundle, @Nullable Object first) {
    List<SourceHealth> order = inTurn();
    order.sort(
        Comparator.comparing((SourceHealth one) -> !one.source.stores(bundle))
            .thenComparing(one -> !one.source.owner().equals(first)));
    return order;
  }

  /** The sources of each organisation. */
  List<List<RecordSource>> byOwner() {
    return new ArrayList<>(
        sources().stream()
            .collect(
                Collectors.groupingBy(RecordSource::owner, LinkedHashMap::new, Collectors.toList()))
            .values());
  }

  /** Removes the first source that is not resting, or the first of all if they all are. */
  private static SourceHealth takeBest(List<SourceHealth> untried) {
    for (int i = 0; i < untried.size(); i++) {
      if (untried.get(i).claim()) {
        return untried.remove(i);
      }
    }
    return untried.removeFirst();
  }

  private <T> T timed(SourceHealth standing, Question<T> question) throws IOException {
    long start = System.nanoTime();
    T answer = judged(standing, question);
    synchronized (usualNanos) {
      usualNanos.add(System.nanoTime() - start);
    }
    return answer;
  }

  private static <T> T judged(SourceHealth standing, Question<T> question) throws IOException {
    try {
      T answer = question.ask(standing.source);
      standing.succeeded();
      return answer;
    } catch (IOException e) {
      if (!Thread.currentThread().isInterrupted()) {
        standing.failed();
      }
      throw asFault(e, standing.source);
    } catch (UncheckedIOException e) {
      standing.failed();
      throw asFault(Objects.requireNonNull(e.getCause()), standing.source);
    } catch (IllegalArgumentException e) {
      standing.failed();
      throw asFault(new BadRecordException(String.valueOf(e.getMessage())), standing.source);
    }
  }

  /** An answer is wrong only if it is known to be whole. */
  private static IOException asFault(IOException failure, RecordSource source) {
    return failure instanceof BadRecordException && source.mayHaveCut()
        ? new IOException(
            "%s has answered without stating a length, so a file may have been cut on its way: %s"
                .formatted(source, failure.getMessage()),
            failure)
        : failure;
  }

  private long patienceNanos() {
    synchronized (usualNanos) {
      return Math.clamp(
          LATE_FACTOR * usualNanos.value(), LEAST_PATIENCE.toNanos(), MOST_PATIENCE.toNanos());
    }
  }

  private IOException allFailed(IOException failure) {
    return hasOneSource() || failure instanceof BadRecordException
        ? failure
        : new IOException(
            "none of %d sources answered, for example: %s"
                .formatted(sources().size(), failure.getMessage()),
            failure);
  }

  private static IOException worse(@Nullable IOException first, IOException next) {
    if (first == null) {
      return next;
    }
    if (first instanceof BadRecordException wrong) {
      return next instanceof BadRecordException also && also.isConfirmed()
          ? wrong
          : wrong.unconfirmed();
    }
    return next instanceof BadRecordException wrong ? wrong.unconfirmed() : first;
  }

  /** Abandons the requests still under way. */
  @Override
  public void close() {
    threads.shutdownNow();
  }

  @Override
  public String toString() {
    return hasOneSource() ? sources().getFirst().toString() : "the replicas";
  }
}
