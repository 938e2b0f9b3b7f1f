package org.quorate.authority.closing;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.quorate.base.Futures;
import org.quorate.boardclient.closing.SignatureList;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.entries.CloseSignature;
import org.quorate.protocol.entries.ExtensionSignature;
import org.quorate.protocol.entries.Stance;

/**
 * One round of posting an authority's close. A worker may hold another's close and have missed the
 * later time that took it back. So it gets this one only after every later time that the counter or
 * the other workers know.
 *
 * @param waivers of the later times that the authority has signed, and does not wait for
 * @param stands whether the authority still agrees to the close
 */
record ClosePost(
    CloseSignature own,
    List<Stance> waivers,
    BooleanSupplier stands,
    LaterDeadlines later,
    OwnSignings signings,
    CloseAssembly assembly,
    Network network,
    List<Endpoint> workers) {
  private static final Duration ASK_TIMEOUT = Duration.ofSeconds(1);

  /** For up to three requests in turn, of which the last can spend a second on silent workers. */
  private static final Duration POST_TIMEOUT = Duration.ofSeconds(3);

  /** It does not wait. */
  void begin() {
    var lists =
        workers.stream()
            .map(to -> network.send(to, Request.get(SignatureList.PATH), ASK_TIMEOUT))
            .toList();
    after(lists, ASK_TIMEOUT, () -> post(SignatureList.allIn(assembly.manifest(), lists)));
  }

  /** Its own signature, and then the whole entry if the answers to that hold enough. */
  private void post(List<ExtensionSignature> heard) {
    later.take(heard);
    List<ExtensionSignature> known = later.held().after(own.deadline());
    var replies = workers.stream().map(worker -> postTo(worker, known)).toList();
    after(
        replies,
        POST_TIMEOUT,
        () ->
            assembly
                .from(replies.stream().flatMap(one -> Futures.answer(one).stream()).toList())
                .ifPresent(close -> postWhole(close.encode(assembly.manifest()))));
  }

  private CompletableFuture<Response> postTo(Endpoint worker, List<ExtensionSignature> known) {
    var told = known.stream().map(one -> send(worker, SignatureList.PATH, one.encode())).toList();
    return Futures.gather(told, POST_TIMEOUT)
        .thenComposeAsync(
            _ ->
                told.stream().allMatch(ClosePost::isTaken) && stands.getAsBoolean()
                    ? agreeAt(worker)
                    : CompletableFuture.failedFuture(new CancellationException()),
            Thread::startVirtualThread);
  }

  private CompletableFuture<Response> agreeAt(Endpoint worker) {
    var waived =
        waivers.stream()
            .map(
                one ->
                    send(worker, SignatureList.STANCES, one.encode())
                        .thenAcceptAsync(
                            latest ->
                                signings.hear(Stance.decode(assembly.manifest(), latest.body())),
                            Thread::startVirtualThread));
    return Futures.gather(waived.toList(), POST_TIMEOUT)
        .thenCompose(_ -> send(worker, SignatureList.CLOSES, own.encode()));
  }

  private static boolean isTaken(CompletableFuture<Response> reply) {
    return Futures.answer(reply).filter(answer -> answer.status() == 202).isPresent();
  }

  private void postWhole(byte[] entry) {
    workers.forEach(worker -> Futures.then(send(worker, "/close", entry), (_, _) -> {}));
  }

  private CompletableFuture<Response> send(Endpoint worker, String path, byte[] body) {
    return network.send(worker, Request.post(path, body), POST_TIMEOUT);
  }

  private static void after(List<CompletableFuture<Response>> all, Duration limit, Runnable step) {
    Futures.then(Futures.gather(all, limit), (_, _) -> Thread.startVirtualThread(step));
  }
}
