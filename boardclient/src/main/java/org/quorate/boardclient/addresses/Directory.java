package org.quorate.boardclient.addresses;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.DataFolder;
import org.quorate.base.Futures;
import org.quorate.base.PendingFile;
import org.quorate.net.Cancel;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.Handler;
import org.quorate.net.HttpNetwork;
import org.quorate.net.ListenOptions;
import org.quorate.net.Listener;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.TlsIdentity;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.entries.Notice;
import org.quorate.protocol.line.CastingLimits;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A network that follows an election's notices. It sends each request to where that process is now,
 * and passes notices on. Once there are any, every answer names its server's set in a header, and
 * whoever has not seen that set asks for it. A node also hands its notices to any server whose
 * answer shows that it lacks them. So nobody polls, and with no notice it costs nothing.
 */
public final class Directory extends ForwardingNetwork {
  public static final String PATH = "/notices";

  /** In an election folder, in a data folder, and on the voting site. */
  public static final String FILE = "notices";

  public static final int MAX_SET_BYTES = 1 << 20;
  private static final String HEADER = "notices";
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** A client may be on a member's link, so a request for notices lives as long as one of hers. */
  static final Duration CLIENT_TIMEOUT = Duration.ofMillis(CastingLimits.GIVE_UP);

  /** One server is asked no more often, whatever it claims to have. */
  private static final Duration ASK_EVERY = Duration.ofSeconds(2);

  private static final Logger LOG = LoggerFactory.getLogger(Directory.class);

  private final Manifest manifest;
  private final String electionId;
  private final AtomicReference<AddressBook> book;
  private final Set<Runnable> onChange;
  private final Map<Endpoint, Asked> asked;

  /** When each server was last offered notices. Null in a client, which only learns them. */
  private final @Nullable Map<Endpoint, Long> offered;

  /** When a server was last asked, and the set that it gave. */
  private record Asked(long at, String tag) {}

  private Directory(
      Network inner,
      Manifest manifest,
      AtomicReference<AddressBook> book,
      Set<Runnable> onChange,
      Map<Endpoint, Asked> asked,
      @Nullable Map<Endpoint, Long> offered) {
    super(inner);
    this.manifest = manifest;
    this.electionId = manifest.idHex();
    this.book = book;
    this.onChange = onChange;
    this.asked = asked;
    this.offered = offered;
  }

  private Directory(Network inner, Manifest manifest, AddressBook first) {
    this(
        inner,
        manifest,
        new AtomicReference<>(first),
        ConcurrentHashMap.newKeySet(),
        new ConcurrentHashMap<>(),
        null);
  }

  /** A client that starts from this book. Closing it closes the inner network. */
  public static Directory of(Network inner, Manifest manifest, AddressBook first) {
    return new Directory(inner, manifest, first);
  }

  /** A client that knows of no notice yet, unless the network is a directory already. */
  public static Directory of(Network network, Manifest manifest) {
    return network instanceof Directory directory
        ? directory
        : of(network, manifest, new AddressBook(manifest.definition()));
  }

  /** A client on the real network, which starts from the notices in an election folder, if any. */
  public static Directory open(Manifest manifest, Path election) throws IOException {
    return open(HttpNetwork.client(1), manifest, election);
  }

  public static Directory open(Network inner, Manifest manifest, Path election) throws IOException {
    AddressBook book =
        read(manifest, new AddressBook(manifest.definition()), election.resolve(FILE));
    return of(inner, manifest, book);
  }

  /**
   * For a node, which keeps what it learns. Until a replica has once answered, it asks the board
   * before it listens.
   */
  public static Directory ofNode(
      Network inner, Manifest manifest, Path election, DataFolder data, Notice.Author self)
      throws IOException {
    AddressBook listed =
        read(manifest, new AddressBook(manifest.definition(), self), election.resolve(FILE));
    AtomicReference<AddressBook> book =
        new AtomicReference<>(read(manifest, listed, data.resolve(FILE)));
    boolean isNew = !Files.exists(data.resolve(FILE));
    Set<Runnable> onChange = ConcurrentHashMap.newKeySet();
    onChange.add(() -> Thread.ofVirtual().name("notices").start(() -> keep(data, book)));
    Directory directory =
        new Directory(
            inner, manifest, book, onChange, new ConcurrentHashMap<>(), new ConcurrentHashMap<>());
    if ((isNew && directory.askReplicas() > 0) || directory.book().hasNotices()) {
      keep(data, book);
    }
    return directory;
  }

  private static void keep(DataFolder data, AtomicReference<AddressBook> book) {
    synchronized (book) {
      try {
        PendingFile.replace(data.resolve(FILE), Objects.requireNonNull(book.get()).encode());
      } catch (IOException e) {
        LOG.warn("cannot keep the notices, which it will fetch again: {}", e.toString());
      }
    }
  }

  /** The book with the notices in a file, if that exists and is whole. */
  public static AddressBook read(Manifest manifest, AddressBook known, Path file)
      throws IOException {
    if (!Files.isRegularFile(file)) {
      return known;
    }
    try (InputStream in = Files.newInputStream(file)) {
      return known.withAll(manifest, in.readNBytes(MAX_SET_BYTES));
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("ignoring {}: {}", file, e.getMessage());
      return known;
    }
  }

  /** The directory that a network's requests pass through, whatever is wrapped around it. */
  public static Optional<Directory> within(Network network) {
    return layerOf(network, Directory.class);
  }

  /** For messages: where the process is now, if the network follows notices. */
  public static String addressOf(Network network, Endpoint first) {
    return within(network).map(known -> known.book().place(first)).orElse(first).address();
  }

  /** Gives the network's book at any time, or the definition's if it follows no notices. */
  public static Supplier<AddressBook> books(Network network, Definition definition) {
    Directory directory = within(network).orElse(null);
    if (directory != null) {
      return directory::book;
    }
    AddressBook listed = new AddressBook(definition);
    return () -> listed;
  }

  /** Whether the answer names notices that the network has yet to get from that server. */
  public static boolean lacksNotices(Network network, Endpoint server, Response answer) {
    String tag = answer.headers().get(HEADER);
    Directory known = within(network).orElse(null);
    if (tag == null || known == null || tag.equals(known.book().tag())) {
      return false;
    }
    Asked last = known.asked.get(server);
    return last == null || !last.tag().equals(tag);
  }

  /** Another client, through other connections, which knows of no notice yet. */
  public Directory apart(Network own) {
    return of(own, manifest, book().listed());
  }

  /** The same knowledge, through other connections. */
  public Directory over(Network other) {
    return new Directory(other, manifest, book, onChange, asked, offered);
  }

  public AddressBook book() {
    return Objects.requireNonNull(book.get());
  }

  /** Learns where the board is: from its replicas, or if no quorum answers from the authorities. */
  public void askBoard() {
    if (askReplicas() < manifest.definition().quorum()) {
      askAuthorities().join();
    }
  }

  /**
   * Asks every authority for its notices, since the replicas may all have moved. A node asks none,
   * since those that have moved call it.
   *
   * @return whether it has learnt any, once so many have answered that one is honest, or none will
   */
  public CompletableFuture<Boolean> askAuthorities() {
    AddressBook before = book();
    Parameters parameters = manifest.parameters();
    List<List<Endpoint>> authorities =
        IntStream.rangeClosed(1, offered == null ? parameters.authorities() : 0)
            .mapToObj(before::servers)
            .toList();
    return askUntil(authorities, parameters.maxAbsent() + 1, CLIENT_TIMEOUT)
        .thenApply(_ -> !book().tag().equals(before.tag()));
  }

  /** Asks every replica for its notices, and waits for a quorum or for all that can be reached. */
  private int askReplicas() {
    Definition definition = manifest.definition();
    List<List<Endpoint>> replicas =
        IntStream.rangeClosed(1, definition.replicas().size())
            .mapToObj(book()::publicPorts)
            .toList();
    return askUntil(replicas, definition.quorum(), TIMEOUT.multipliedBy(2)).join();
  }

  /** Asks each node, and gives how many have answered once enough have, or no more will in time. */
  private CompletableFuture<Integer> askUntil(
      List<List<Endpoint>> nodes, int enough, Duration time) {
    AtomicInteger answered = new AtomicInteger();
    CompletableFuture<Void> done = new CompletableFuture<>();
    CompletableFuture<?>[] all =
        nodes.stream()
            .map(processes -> askAny(processes, 0))
            .map(
                call ->
                    call.thenAccept(
                        given -> {
                          if (given && answered.incrementAndGet() == enough) {
                            done.complete(null);
                          }
                        }))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.anyOf(done, CompletableFuture.allOf(all))
        .completeOnTimeout(null, time.toMillis(), TimeUnit.MILLISECONDS)
        .thenApply(_ -> answered.get());
  }

  /** Asks each of these for its notices, and waits for them all. */
  public void askEach(List<Endpoint> nodes) throws IOException {
    Futures.awaitAll(nodes.stream().map(this::ask).toList(), TIMEOUT.multipliedBy(2));
  }

  private CompletableFuture<Boolean> askAny(List<Endpoint> workers, int from) {
    return ask(workers.get(from))
        .thenCompose(
            given ->
                given || from + 1 == workers.size()
                    ? CompletableFuture.completedFuture(given)
                    : askAny(workers, from + 1));
  }

  private CompletableFuture<Boolean> ask(Endpoint server) {
    Duration timeout = offered == null ? CLIENT_TIMEOUT : TIMEOUT;
    return CompletableFuture.completedFuture(book().place(server))
        .thenCompose(
            place -> super.send(place, Request.get(PATH).allowingAnswerOf(MAX_SET_BYTES), timeout))
        .thenApply(
            response -> {
              if (response.status() != 200) {
                return false;
              }
              adopt(known -> known.withAll(manifest, response.body()));
              asked.put(server, new Asked(System.nanoTime(), AddressBook.tagOf(response.body())));
              if (offered != null) {
                offer(server, response.body());
              }
              return true;
            })
        .exceptionally(_ -> false);
  }

  /** A node that has moved can call the others, while they still call its old address. */
  private void offer(Endpoint server, byte[] theirs) {
    for (byte[] notice : book().missingFrom(theirs)) {
      var _ = super.send(book().place(server), Request.post(PATH, notice), TIMEOUT);
    }
  }

  public void adopt(UnaryOperator<AddressBook> change) {
    AddressBook before = book();
    AddressBook after = Objects.requireNonNull(book.updateAndGet(change));
    if (!after.tag().equals(before.tag())) {
      onChange.forEach(Runnable::run);
    }
  }

  /**
   * An answer that names new notices is held until they are in, so that its reader can use them,
   * but not past its time-out.
   */
  @Override
  public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
    long sentAt = System.nanoTime();
    CompletableFuture<Response> sent = super.send(book().place(to), request, timeout);
    CompletableFuture<Response> result = new CompletableFuture<>();
    var _ =
        sent.whenComplete(
            (answer, failure) -> {
              if (answer == null) {
                result.completeExceptionally(failure);
                return;
              }
              Response response = OneElection.checked(request, answer, electionId);
              if (shouldAsk(to, response.headers().get(HEADER))) {
                Duration left = timeout.minusNanos(System.nanoTime() - sentAt);
                Cancel timer = after(left, () -> result.complete(response));
                Futures.then(
                    ask(to),
                    (_, _) -> {
                      timer.cancel();
                      result.complete(response);
                    });
              } else {
                if (shouldOffer(to, response.headers().get(HEADER))) {
                  var _ = ask(to);
                }
                result.complete(response);
              }
            });
    // If the caller cancels, so that the server is told. Otherwise it is over already.
    Futures.then(result, (_, _) -> sent.cancel(false));
    return result;
  }

  private boolean shouldAsk(Endpoint server, @Nullable String tag) {
    if (tag == null || tag.equals(book().tag())) {
      return false;
    }
    Asked last = asked.get(server);
    Asked now = new Asked(System.nanoTime(), "");
    return last == null
        ? asked.putIfAbsent(server, now) == null
        : !last.tag().equals(tag)
            && now.at() - last.at() > ASK_EVERY.toNanos()
            && asked.replace(server, last, now);
  }

  private boolean shouldOffer(Endpoint server, @Nullable String tag) {
    AddressBook known = book();
    if (offered == null || !known.hasNotices() || known.tag().equals(tag)) {
      return false;
    }
    Long last = offered.get(server);
    long now = System.nanoTime();
    return last == null
        ? offered.putIfAbsent(server, now) == null
        : now - last > ASK_EVERY.toNanos() && offered.replace(server, last, now);
  }

  @Override
  public void tell(Endpoint to, Request request) {
    super.tell(book().place(to), request);
  }

  /** Where a process of the node with this key is now. */
  public String place(String first, TlsIdentity own) {
    return book().place(new Endpoint(first, own.pin())).address();
  }

  @Override
  public Listener listen(ListenOptions options, Handler handler) {
    Handler routes =
        request ->
            (request.path().equals(PATH) ? serve(request).now() : tagged(handler.handle(request)))
                .thenApply(answer -> OneElection.named(answer, electionId));
    return new MovingListener(
        () -> place(options.address(), options.identity()),
        address ->
            super.listen(options.publishedAt(address).takingBodiesOf(Notice.MAX_BYTES), routes),
        onChange);
  }

  private CompletableFuture<Response> tagged(CompletableFuture<Response> answer) {
    AddressBook known = book();
    return known.hasNotices()
        ? answer.thenApply(response -> response.withHeader(HEADER, known.tag()))
        : answer;
  }

  private Response serve(Request request) {
    if (request.method().equals("POST")) {
      Notice notice = Notice.decode(manifest, request.body());
      adopt(known -> known.with(notice));
      if (!book().changes(notice.party()).equals(notice.changes())) {
        return Response.text(
            409, "this node has another notice of " + notice.party() + ", which replaces that");
      }
    }
    return Response.ok(book().encode()).withHeader("cache-control", "no-store");
  }
}
