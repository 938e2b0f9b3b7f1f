package org.quorate.replica.worker;

import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.quorate.boardclient.reading.NotCast;
import org.quorate.boardclient.reading.SavedRecord;
import org.quorate.election.ReplicaKeyring;
import org.quorate.net.Handler;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.tlog.Hash;
import org.quorate.tlog.HeadSigner;
import org.quorate.tlog.SignedHead;
import org.quorate.tlog.Tile;

/**
 * Answers requests for the public record. Only a restore is shown what is beyond the certified
 * head.
 */
final class RecordRoutes {
  static final String CONSISTENCY = "/consistency/";
  static final String ENTRIES = "/entries/";

  static final String ROLL = "/roll/";

  private final Replica replica;
  private final LogIndex log;
  private final WorkerStore store;
  private final HeadSigner signer;

  RecordRoutes(Replica replica, LogIndex log, WorkerStore store) {
    this.replica = replica;
    this.log = log;
    this.store = store;
    ReplicaKeyring keys = replica.keys();
    signer =
        new HeadSigner(
            replica.manifest().policy(), replica.peers().self(), keys.log(), keys.cosigner());
  }

  private SignedHead head() {
    return Objects.requireNonNull(log.head(), "only a ready worker serves the log");
  }

  CompletableFuture<Response> checkpoint() {
    return note(head());
  }

  /** This replica's part of a {@link NotCast}. */
  CompletableFuture<Response> notCast(int member) {
    long close = log.closePosition();
    return close == LogIndex.UNDECIDED || log.hasEntryFor(member)
        ? Response.text(404, "the board is open, or has an entry for this member").now()
        : Response.ok(signer.state(NotCast.statement(log.tree().leaf(close), member))).now();
  }

  /** For restoring a board. It may be stale, so no other reader is shown it. */
  CompletableFuture<Response> savedCheckpoint() {
    if (store.hasLostItsHead()) {
      return Response.text(503, "the head that this replica saved cannot be read").now();
    }
    SignedHead saved = store.savedHead();
    String committed = Long.toString(log.tree().size());
    return (saved == null
            ? Response.text(404, "this replica has saved no head").now()
            : note(saved))
        .thenApply(answer -> answer.withHeader(SavedRecord.COMMITTED, committed));
  }

  /** For restoring a board, since another replica may have given receipts for these. */
  CompletableFuture<Response> savedEntries(Request request) {
    long[] range = WorkerStore.rangeInBundle("/" + SavedRecord.ENTRIES, request);
    SignedHead saved = store.savedHead();
    long indexed = log.tree().size();
    long to = Math.min(range[1], Math.max(indexed, saved == null ? 0 : saved.size()));
    if (to <= range[0]) {
      return Response.ok(new byte[0]).now();
    }
    // A short answer says that its log ends there, so it gives none while it cannot show them all.
    return store
        .savedEntries(range[0], to)
        .or(() -> to <= indexed ? Optional.of(store.bundle(range[0], to)) : Optional.empty())
        .map(entries -> entries.thenApply(Response::ok))
        .orElseGet(() -> Response.text(503, "this worker cannot show its saved log yet").now());
  }

  private static CompletableFuture<Response> note(SignedHead head) {
    return new Response(200, Response.TEXT, head.note(), Map.of("cache-control", "no-store")).now();
  }

  /** What lies under a saved head never changes, so it is served before the worker is ready. */
  Handler savedTileOr(Handler otherwise) {
    return request ->
        store
            .savedTile(Tile.parse(request.path()))
            .map(tile -> tile.thenApply(Response::ok))
            .orElseGet(() -> otherwise.handle(request));
  }

  CompletableFuture<Response> tile(Request request) {
    Tile tile = Tile.parse(request.path());
    return tile.end() > head().size() ? beyondHead() : serve(tile);
  }

  private CompletableFuture<Response> serve(Tile tile) {
    return tile.isEntries()
        ? store.bundle(tile.start(), tile.end()).thenApply(Response::ok)
        : Response.ok(log.tree().tile(tile)).now();
  }

  CompletableFuture<Response> entries(Request request) {
    long[] range = WorkerStore.rangeInBundle(ENTRIES, request);
    return range[1] > head().size()
        ? beyondHead()
        : store.bundle(range[0], range[1]).thenApply(Response::ok);
  }

  CompletableFuture<Response> consistency(Request request) {
    long[] sizes = PathNumbers.after(CONSISTENCY, request, 2);
    if (sizes[0] < 1 || sizes[0] > sizes[1]) {
      throw new IllegalArgumentException("the older size must be from 1 to the newer");
    }
    return sizes[1] > head().size()
        ? beyondHead()
        : Response.ok(Hash.join(log.tree().consistency(sizes[0], sizes[1]))).now();
  }

  private static CompletableFuture<Response> beyondHead() {
    return Response.text(404, "that is beyond this replica's certified head").now();
  }

  CompletableFuture<Response> rollKey(Request request) {
    int member = replica.member(PathNumbers.after(ROLL, request, 1)[0]);
    return Response.ok(replica.election().rollProof(member).encode()).now();
  }
}
