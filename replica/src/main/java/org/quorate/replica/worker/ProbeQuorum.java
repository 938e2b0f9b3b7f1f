package org.quorate.replica.worker;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.quorate.base.Futures;
import org.quorate.base.Require;
import org.quorate.boardclient.health.BoardProbe;
import org.quorate.boardclient.health.BoardProbe.Signed;
import org.quorate.net.Response;
import org.quorate.tlog.Hash;

/** Gives this replica's signature on a probe in one role, and gathers a quorum's. */
public final class ProbeQuorum {
  /** How long a replica has to sign. That may take two round trips. */
  public static final Duration TIMEOUT = Duration.ofSeconds(6);

  private final Replica replica;
  private final BoardProbe probe;
  private final BoardProbe.Role role;

  public ProbeQuorum(Replica replica, BoardProbe.Role role) {
    this.replica = replica;
    this.probe = new BoardProbe(replica.manifest());
    this.role = role;
  }

  public Response sign(Hash challenge) {
    return Response.ok(probe.sign(role, replica.keys().signing(), challenge));
  }

  /**
   * Asks every replica by its number, this one too. It gives the first quorum of valid signatures,
   * or else all that came in time.
   */
  public CompletableFuture<List<Signed>> gather(
      Hash challenge, IntFunction<CompletableFuture<Response>> ask) {
    List<Signed> valid = new ArrayList<>();
    CompletableFuture<List<Signed>> result = new CompletableFuture<>();
    CompletableFuture<?>[] answers =
        IntStream.rangeClosed(1, replica.peers().count())
            .mapToObj(
                signer ->
                    ask.apply(signer)
                        .thenAccept(
                            answer -> {
                              Require.that(answer.status() == 200, "it does not sign");
                              take(challenge, new Signed(signer, answer.body()), valid, result);
                            }))
            .toArray(CompletableFuture<?>[]::new);
    Futures.then(
        Futures.gather(List.of(answers), TIMEOUT),
        (_, _) -> {
          synchronized (valid) {
            result.complete(List.copyOf(valid));
          }
        });
    return result;
  }

  private void take(
      Hash challenge, Signed signed, List<Signed> valid, CompletableFuture<List<Signed>> result) {
    if (!result.isDone() && probe.verifies(role, challenge, signed)) {
      synchronized (valid) {
        valid.add(signed);
        if (valid.size() == replica.committee().quorum()) {
          result.complete(List.copyOf(valid));
        }
      }
    }
  }
}
