package org.quorate.replica.closing;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.quorate.base.Batcher;
import org.quorate.boardclient.closing.SignatureList;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Close;
import org.quorate.protocol.entries.CloseSignature;
import org.quorate.protocol.entries.Extension;
import org.quorate.protocol.entries.ExtensionSignature;
import org.quorate.protocol.entries.ExtensionSignatures;
import org.quorate.protocol.entries.Stance;
import org.quorate.replica.worker.LogIndex;
import org.quorate.replica.worker.PeerPorts;

/**
 * Gathers authorities' signatures into extensions and scheduled closes. They are kept in memory
 * alone, since authorities post them until the log shows the entry.
 */
public final class DeadlineEntries implements AutoCloseable {
  /** Posts that may wait to be checked: several from every authority. */
  private static final int QUEUE = 256;

  private static final Response TAKEN = Response.text(202, "the signature is held");

  private final Manifest manifest;
  private final LogIndex log;
  private final Deadline deadline;
  private final SiblingCloses siblings;
  private final OthersLaterTimes others;
  private final ExtensionSignatures extensions;
  private final CloseSignatures closes;
  private final Batcher<Supplier<Response>, Response> checker =
      new Batcher<>(
          "check-signatures",
          1,
          1,
          QUEUE,
          Duration.ZERO,
          posts -> posts.stream().map(DeadlineEntries::answer).toList());

  public DeadlineEntries(
      Manifest manifest, LogIndex log, Deadline deadline, PeerPorts peers, int index) {
    this.siblings = new SiblingCloses(manifest, peers, index);
    this.others = new OthersLaterTimes(manifest, peers);
    this.manifest = manifest;
    this.log = log;
    this.deadline = deadline;
    this.extensions = deadline.extensions();
    this.closes = deadline.closes();
  }

  public CompletableFuture<Response> postExtension(Request request) {
    return checker.submit(() -> take(List.of(ExtensionSignature.decode(manifest, request.body()))));
  }

  public CompletableFuture<Response> postWholeExtension(Request request) {
    return checker.submit(() -> take(Extension.decode(manifest, request.body()).signatures()));
  }

  public CompletableFuture<Response> postStance(Request request) {
    return checker.submit(
        () -> {
          Stance stance = Stance.decode(manifest, request.body());
          closes.hear(List.of(stance));
          return Response.bytes(202, closes.latest(stance).encode());
        });
  }

  /** The signature counts only once the other workers have said what they know of its author. */
  public CompletableFuture<Response> postClose(Request request) {
    return checker
        .submit(() -> check(CloseSignature.decode(manifest, request.body())))
        .thenCompose(
            reply -> {
              if (reply.status() != TAKEN.status()) {
                return reply.now();
              }
              CloseSignature posted = CloseSignature.decode(manifest, request.body());
              return siblings
                  .exchange(held(List.of()))
                  .thenCombine(
                      others.ask(),
                      (theirs, elsewhere) -> {
                        elsewhere.forEach(this::learn);
                        return take(posted, theirs);
                      });
            });
  }

  public CompletableFuture<Response> listLater() {
    return SignatureList.encode(later()).now();
  }

  /** Answers {@link OthersLaterTimes}. */
  public CompletableFuture<Response> showLaterTimes() {
    return Response.ok(held(List.of()).encode()).now();
  }

  /** Takes what a sibling knows of later times, and answers with all that this worker holds. */
  public CompletableFuture<Response> exchange(Request request) {
    return checker.submit(
        () -> {
          learn(HeldSignatures.decode(manifest, request.body()));
          return Response.ok(held(closes.standing(log.deadline(), List.of())).encode());
        });
  }

  private HeldSignatures held(List<CloseSignature> shown) {
    return new HeldSignatures(later(), closes.stances(), shown);
  }

  private List<ExtensionSignature> later() {
    return extensions.after(log.deadline());
  }

  private static Response answer(Supplier<Response> post) {
    try {
      return post.get();
    } catch (IllegalArgumentException e) {
      return Response.text(422, String.valueOf(e.getMessage()));
    }
  }

  /** Takes signatures on one deadline. */
  private synchronized Response take(List<ExtensionSignature> signatures) {
    if (isClosed() || !signatures.getFirst().deadline().isAfter(log.deadline())) {
      return Response.text(409, "the log is closed, or has a deadline as late as that");
    }
    extensions.addAll(signatures);
    return TAKEN;
  }

  private void learn(HeldSignatures theirs) {
    extensions.addAll(
        theirs.later().stream().filter(one -> one.deadline().isAfter(log.deadline())).toList());
    closes.hear(theirs.stances());
  }

  private Response check(CloseSignature signature) {
    return signature.deadline().equals(log.deadline()) && log.extendsHead(signature.head())
        ? TAKEN
        : Response.text(409, "this replica's log has another deadline, or lacks that head");
  }

  /** Keeps a posted close, and answers with all that stand in this replica. */
  private Response take(CloseSignature posted, List<HeldSignatures> ofSiblings) {
    ofSiblings.forEach(this::learn);
    closes.add(posted);
    var theirs = ofSiblings.stream().flatMap(one -> one.closes().stream()).toList();
    return SignatureList.encodeCloses(closes.standing(log.deadline(), theirs));
  }

  /** The entry that should be in the log and is not. An extension goes before a close. */
  public synchronized Optional<byte[]> due() {
    if (isClosed()) {
      return Optional.empty();
    }
    return extensions
        .complete(log.deadline())
        .map(Extension::encode)
        .or(() -> scheduledClose().map(close -> close.encode(manifest)));
  }

  private Optional<Close> scheduledClose() {
    if (!deadline.isOver()) {
      return Optional.empty();
    }
    if (manifest.definition().version() == 1) {
      return Optional.of(new Close.Version1(null));
    }
    List<CloseSignature> signatures = closes.standing(log.deadline(), List.of());
    return signatures.size() < manifest.definition().threshold()
        ? Optional.empty()
        : Optional.of(Close.scheduled(manifest, signatures));
  }

  private boolean isClosed() {
    return log.closePosition() != LogIndex.UNDECIDED;
  }

  @Override
  public void close() {
    checker.close();
  }
}
