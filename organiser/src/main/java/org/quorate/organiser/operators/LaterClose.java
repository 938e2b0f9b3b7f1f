package org.quorate.organiser.operators;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.quorate.base.Json;
import org.quorate.client.addresses.Endpoints;
import org.quorate.client.health.ClosingState;
import org.quorate.client.reading.BoardQuery;
import org.quorate.client.reading.Outcome;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.ElectionFolder;
import org.quorate.election.ExtensionFiles;
import org.quorate.election.HoldFile;
import org.quorate.election.Zones;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.organiser.electionfile.LocalTimes;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.CloseHold;
import org.quorate.protocol.entries.ExtensionSignature;

/**
 * One authority's signature on a later deadline. It goes into the election folder, to every counter
 * and to the board, so it needs neither the board nor any other authority to be up.
 */
public final class LaterClose {
  /** How long to wait for nodes that may well be down. */
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private static final Duration POLL = Duration.ofMillis(200);

  /** A mistyped year or month must not be signed, since lying authorities could complete it. */
  private static final Duration LONGEST_STEP = Duration.ofDays(30);

  private final Path dir;
  private final Manifest manifest;
  private final Definition definition;
  private final AuthorityKeyring keys;
  private final int self;
  private final Network network;
  private final BoardQuery board;

  public LaterClose(Path dir, AuthorityKeyring keys, Network network) throws IOException {
    this.dir = dir;
    this.manifest = ElectionFolder.readManifest(dir);
    this.definition = manifest.definition();
    this.keys = keys;
    this.self = keys.numberIn(definition);
    this.network = network;
    this.board = new BoardQuery(manifest, network);
  }

  /** Reads a time in the election's zone, as in an election file. */
  public Instant parse(String closes) {
    return LocalTimes.time(closes, definition.zone()).truncatedTo(ChronoUnit.MILLIS);
  }

  /**
   * Refuses what any node that answers shows to be a mistake. It signs nothing.
   *
   * @return whether the deadline is still to be moved
   */
  public boolean check(Instant deadline, Instant now) throws IOException {
    if (definition.version() == 1) {
      throw new IllegalStateException(
          "this election was defined by release 0.2.0, whose deadline cannot be moved.");
    }
    var own = send(Endpoints.counter(definition, self), Request.get("/result"));
    Optional<Instant> proven = board.provenDeadline(PATIENCE);
    boolean closedHere =
        own.join()
            .filter(reply -> reply.status() == 200)
            .map(reply -> Json.read(reply.body(), Outcome.class).state() != Outcome.State.OPEN)
            .orElse(false);
    if (closedHere || board.closed(PATIENCE).isPresent()) {
      throw new IllegalStateException("the election has closed, and cannot be reopened.");
    }
    if (proven.equals(Optional.of(deadline))) {
      return false;
    }
    Instant current = proven.orElse(definition.closes());
    if (!deadline.isAfter(current)) {
      throw new IllegalArgumentException(
          "the deadline is %s, and can only be moved later.".formatted(text(current)));
    }
    if (!deadline.isAfter(now)) {
      throw new IllegalArgumentException(text(deadline) + " has passed. Choose a later time.");
    }
    Instant furthest = (current.isAfter(now) ? current : now).plus(LONGEST_STEP);
    if (deadline.isAfter(furthest)) {
      throw new IllegalArgumentException(
          "%s is too far off: one extension adds at most %d days, here up to %s. Check the date."
              .formatted(text(deadline), LONGEST_STEP.toDays(), text(furthest)));
    }
    return true;
  }

  /** Signs and sends it, and says in sentences where the extension stands. */
  public List<String> sign(Instant deadline) throws IOException, InterruptedException {
    ExtensionSignature signature =
        ExtensionSignature.sign(manifest, self, keys.secrets(), deadline);
    ExtensionFiles files = new ExtensionFiles(manifest, dir);
    files.write(signature);
    Optional<String> holdNote = replaceHold(deadline);
    Request post = Request.post("/extension/signatures", signature.encode());
    Map<Integer, CompletableFuture<Optional<Response>>> counters = new TreeMap<>();
    for (int j = 1; j <= definition.authorities().size(); j++) {
      counters.put(j, send(Endpoints.counter(definition, j), post));
    }
    board.ask(post, Response::status, definition.quorum(), PATIENCE);
    counters.values().forEach(CompletableFuture::join);
    Optional<Response> own = counters.getOrDefault(self, done()).join();

    List<String> lines = new ArrayList<>();
    lines.add("Authority %d has signed the deadline %s.".formatted(self, text(deadline)));
    int[] signers =
        own.filter(reply -> reply.status() == 200)
            .map(reply -> Json.read(reply.body(), int[].class))
            .orElse(new int[0]);
    if (signers.length == 0) {
      lines.add(
          ("Your counter did not take it, and must have it before the board passes the old deadline."
                  + " It reads it from %s. If it runs on another copy of the election folder, copy that folder"
                  + " there, or run this again once it is up.")
              .formatted(files.file(signature).getParent()));
    } else if (signers.length < definition.threshold()) {
      lines.add(
          "It takes effect once %d authorities have signed this very time. So far: %d."
              .formatted(definition.threshold(), signers.length));
    } else {
      lines.add(
          awaitLogged(deadline)
              ? "The board has logged the extension. It is in effect."
              : "Enough authorities have signed. It takes effect as soon as the board is running.");
    }
    if (signers.length > 0) {
      holdNote.ifPresent(lines::add);
    }
    return lines;
  }

  /** Ends this authority's hold on the close, and says in sentences what follows. */
  public List<String> withdraw() throws IOException {
    return List.of(
        replaceHold(CloseHold.NONE)
            .orElse("Authority %d no longer holds the close back.".formatted(self)),
        "Its signatures stay valid: a time that %d authorities sign still takes effect."
            .formatted(definition.threshold()));
  }

  /**
   * Has the counter wait for this deadline, and for no other that this authority has signed.
   *
   * @return what is left for the operator to do, if the counter did not take it
   */
  public Optional<String> replaceHold(Instant until) throws IOException {
    HoldFile file = new HoldFile(manifest, dir, self);
    Instant now = Instant.now();
    Instant givenAt =
        file.read().map(last -> last.givenAt().plusMillis(1)).filter(now::isBefore).orElse(now);
    CloseHold hold = CloseHold.sign(manifest, self, keys.secrets(), givenAt, until);
    file.write(hold);
    Optional<Response> reply =
        send(Endpoints.counter(definition, self), Request.post(ClosingState.HOLD, hold.encode()))
            .join();
    if (reply.filter(answer -> answer.status() == 200).isPresent()) {
      return Optional.empty();
    }
    return Optional.of(
        ("Your counter may still wait for a time that you signed before (%s). It reads the change"
                + " from %s. If it runs on another copy of the election folder, run this again"
                + " once it is up.")
            .formatted(reply.map(Response::text).orElse("it did not answer").strip(), file.path()));
  }

  private static CompletableFuture<Optional<Response>> done() {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  private boolean awaitLogged(Instant deadline) throws IOException, InterruptedException {
    for (long end = System.nanoTime() + PATIENCE.toNanos(); System.nanoTime() - end < 0; ) {
      if (board.provenDeadline(PATIENCE).filter(at -> !at.isBefore(deadline)).isPresent()) {
        return true;
      }
      Thread.sleep(POLL);
    }
    return false;
  }

  private CompletableFuture<Optional<Response>> send(Endpoint to, Request request) {
    return network.send(to, request, PATIENCE).handle((reply, _) -> Optional.ofNullable(reply));
  }

  public String text(Instant time) {
    return Zones.text(time, definition.zone());
  }
}
