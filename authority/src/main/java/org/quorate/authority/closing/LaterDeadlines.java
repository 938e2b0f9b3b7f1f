package org.quorate.authority.closing;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.quorate.authority.counting.CounterFiles;
import org.quorate.authority.identity.Authority;
import org.quorate.boardclient.closing.SignatureList;
import org.quorate.boardclient.health.ClosingState;
import org.quorate.boardclient.health.CountedDeadline;
import org.quorate.election.OperatorHold;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Routes;
import org.quorate.protocol.entries.Extension;
import org.quorate.protocol.entries.ExtensionSignature;
import org.quorate.protocol.entries.ExtensionSignatures;
import org.quorate.protocol.entries.Stances;

/**
 * What a counter knows of deadlines after the log's, and so for how long it holds the close back. A
 * damaged file counts as the signature that it is named for. It needs no board. Thread-safe.
 */
public final class LaterDeadlines {
  /** Posts from outside that may be in progress: one from each authority, and to spare. */
  private static final int MAX_POSTS = 64;

  private static final Response CLOSED = Response.text(410, "the election is closed");

  private final Authority self;
  private final SignatureStore store;
  private final StanceStore stances;
  private final OwnHold hold;
  private final Semaphore posts = new Semaphore(MAX_POSTS);
  private volatile boolean closed;
  private volatile Instant logsDeadline;

  public LaterDeadlines(Authority self, CounterFiles files) {
    this.self = self;
    this.store = new SignatureStore(self, files);
    this.stances = new StanceStore(self, files, store.held());
    this.hold = files.openHold(stances::hasWaived);
    this.logsDeadline = self.definition().closes();
  }

  public void addTo(Routes routes) {
    routes.get(SignatureList.PATH, _ -> (closed ? CLOSED : list(logsDeadline)).now());
    routes.get(SignatureList.EVERY, _ -> list(self.definition().closes()).now());
    routes.post(
        SignatureList.PATH,
        post ->
            answer(() -> keep(List.of(ExtensionSignature.decode(self.manifest(), post.body())))));
    routes.post(
        SignatureList.WHOLE,
        post -> answer(() -> keep(Extension.decode(self.manifest(), post.body()).signatures())));
    routes.get(
        SignatureList.STORED_STANCES,
        _ -> (closed ? CLOSED : Response.ok(Stances.encode(stances.all()))).now());
    routes.post(
        SignatureList.STORED_STANCES,
        post ->
            answer(
                () -> {
                  takeStances(post.body());
                  return Response.text(200, "stored");
                }));
    routes.get(CountedDeadline.PATH, _ -> Response.json(counted()).now());
    routes.get(
        ClosingState.HOLD,
        get -> forOperator(get, () -> Response.ok(hold.current().encode(self.manifest()))));
    routes.post(
        ClosingState.HOLD,
        post ->
            forOperator(post, () -> replace(OperatorHold.decode(self.manifest(), post.body()))));
  }

  public CountedDeadline counted() {
    return new CountedDeadline(self.manifest().idHex(), logsDeadline, closed);
  }

  /** Her requests do not count among the posts from outside, which anyone can fill. */
  private CompletableFuture<Response> forOperator(Request request, Supplier<Response> answer) {
    if (!self.keys().tls().pin().equals(request.caller().pin())) {
      return Response.text(403, "only this authority's own key may do that").now();
    }
    return closed
        ? CLOSED.now()
        : CompletableFuture.supplyAsync(() -> orRefusal(answer), Thread::startVirtualThread);
  }

  private Response replace(OperatorHold next) {
    try {
      if (!hold.replace(next)) {
        return Response.text(409, "another hold was given meanwhile");
      }
      followHold();
      return Response.text(200, "stored");
    } catch (IOException e) {
      return Response.text(507, "it cannot store the hold: " + e);
    }
  }

  /** All, since it may be the only counter that a signer reached. A long list loses its start. */
  private Response list(Instant after) {
    List<ExtensionSignature> backed = held().backedAfter(after);
    Stream<ExtensionSignature> others =
        held().after(after).stream().filter(one -> !backed.contains(one));
    return SignatureList.encode(Stream.concat(others, backed.stream()).toList());
  }

  /**
   * Stores signatures on one deadline, and answers with the authorities known to have signed it.
   */
  private Response keep(List<ExtensionSignature> signatures) {
    store.keep(signatures);
    return Response.json(
        held().on(signatures.getFirst().deadline()).stream()
            .map(ExtensionSignature::authority)
            .toList());
  }

  private CompletableFuture<Response> answer(Supplier<Response> post) {
    if (closed) {
      return CLOSED.now();
    }
    if (!posts.tryAcquire()) {
      return Response.busy(Duration.ofMillis(200)).now();
    }
    return CompletableFuture.supplyAsync(() -> orRefusal(post), Thread::startVirtualThread)
        .whenComplete((_, _) -> posts.release());
  }

  private static Response orRefusal(Supplier<Response> post) {
    try {
      return post.get();
    } catch (IllegalArgumentException e) {
      return Response.text(422, String.valueOf(e.getMessage()));
    }
  }

  /** Stores another counter's list. Throws IllegalArgumentException if it is not one. */
  public void takeList(byte[] body) {
    if (!closed) {
      take(SignatureList.decode(self.manifest(), body));
    }
  }

  /** The same, for a list of stances. */
  public void takeStances(byte[] body) {
    if (!closed) {
      stances.keep(Stances.decode(self.manifest(), body));
    }
  }

  /** Stores what other nodes have shown, its own signatures too: it may have lost those. */
  void take(List<ExtensionSignature> signatures) {
    if (!closed) {
      store.keep(signatures);
    }
  }

  /**
   * Takes in what operators have put in the election folder and the hold's file. For one thread.
   */
  public void load() {
    if (!closed) {
      store.load();
      hold.load();
      hold.until().filter(logsDeadline::isBefore).ifPresent(this::sign);
      followHold();
    }
  }

  private synchronized void followHold() {
    hold.known().ifPresent(known -> stances.follow(known, ownSigned().toList()));
  }

  private Stream<Instant> ownSigned() {
    return signers().entrySet().stream()
        .filter(each -> each.getValue().contains(self.number()))
        .map(Map.Entry::getKey);
  }

  /** A hold is its operator's word for that time, and may have outlasted the signature. */
  private void sign(Instant deadline) {
    if (held().on(deadline).stream().noneMatch(one -> one.authority() == self.number())) {
      store.keep(
          List.of(
              ExtensionSignature.sign(self.manifest(), self.number(), self.secrets(), deadline)));
    }
  }

  /** Takes the deadline of a log that this counter has counted. */
  public void logHas(Instant deadline) {
    logsDeadline = deadline;
  }

  /** From now on it takes no signature. */
  public void logIsClosed() {
    closed = true;
  }

  ExtensionSignatures held() {
    return store.held();
  }

  /**
   * The deadline after the log's that this authority has signed and stands by. Where the hold and a
   * stance differ it waits, since only a close cannot be undone.
   */
  public Optional<Instant> ownDeadline() {
    Optional<Instant> word = hold.until();
    Stream<Instant> standing =
        Stream.concat(
                word.isPresent()
                    ? word.stream()
                    : ownSigned().filter(time -> !stances.hasWaived(time)),
                stances.standing())
            .filter(logsDeadline::isBefore);
    return closed ? Optional.empty() : standing.max(Comparator.naturalOrder());
  }

  /** The deadline before whose grace it signs no close. Empty while that cannot be known. */
  Optional<Instant> holdsUntil() {
    if (unknown().isPresent()) {
      return Optional.empty();
    }
    Stream<Instant> agreed =
        signers().entrySet().stream()
            .filter(each -> each.getValue().size() >= self.definition().threshold())
            .map(Map.Entry::getKey);
    return Stream.concat(Stream.concat(agreed, ownDeadline().stream()), Stream.of(logsDeadline))
        .max(Comparator.naturalOrder());
  }

  private Map<Instant, Set<Integer>> signers() {
    Map<Instant, Set<Integer>> all = new TreeMap<>();
    // In this order, so that a signature that arrives meanwhile is in one of the two.
    store
        .missingAfter(logsDeadline)
        .forEach(
            one -> all.computeIfAbsent(one.deadline(), _ -> new HashSet<>()).add(one.authority()));
    held()
        .after(logsDeadline)
        .forEach(
            one -> all.computeIfAbsent(one.deadline(), _ -> new HashSet<>()).add(one.authority()));
    return all;
  }

  private Optional<String> unknown() {
    return store
        .unlisted()
        .map(cause -> "it signs no close until it can read its extensions (%s)".formatted(cause))
        .or(
            () ->
                hold.damage()
                    .map(
                        cause ->
                            ("it signs no close until its operator runs `quorate election extend`"
                                    + " again, with a time or with --withdraw (%s)")
                                .formatted(cause)));
  }

  /** In words, while a file that bears on the close is damaged. */
  public Optional<String> damage() {
    return closed
        ? Optional.empty()
        : unknown()
            .or(
                () ->
                    store.missingAfter(logsDeadline).stream()
                        .findFirst()
                        .map(one -> "it cannot read the signature in " + one.file()));
  }
}
