package org.quorate.boardclient.posting;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.net.Network;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.tlog.Policy;
import org.quorate.tlog.Receipt;
import org.quorate.tlog.SignedHead;

/** A sealer's side of the board: it posts its members' ballots, and looks them up. Never blocks. */
public final class BallotPoster {
  /** A header on a 503 that is about the ballot or the election's state, and not about load. */
  public static final String EARLY = "early";

  private final Policy policy;
  private final OpenPosts posts;
  private final LookUps lookUps;
  private final AtomicReference<Receipted> highest = new AtomicReference<>(Receipted.NONE);

  private record Receipted(long headSize, byte[] receipt, byte[] ballot) {
    static final Receipted NONE = new Receipted(0, new byte[0], new byte[0]);
  }

  public BallotPoster(Manifest manifest, Network network) {
    this(manifest, network, 0);
  }

  /** Sealers with consecutive numbers spread evenly over the workers on duty. */
  public BallotPoster(Manifest manifest, Network network, int sealer) {
    policy = manifest.policy();
    Supplier<AddressBook> books = Directory.books(network, manifest.definition());
    BoardLinks links =
        new BoardLinks(
            policy.replicas(),
            manifest.definition().authorities().size(),
            replica -> books.get().publicPorts(replica),
            new DutyRota(System::currentTimeMillis),
            BoardLinks.seatOf(sealer));
    posts = new OpenPosts(network, links, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    lookUps = new LookUps(network, posts::workerForLookUp);
  }

  /**
   * Posts until it has a checked 200, 403 or 409, or the same 410 or 422 from f + 1 replicas. It
   * never gives up, so the caller bounds how many are open. Cancelling the future stops it.
   */
  public CompletableFuture<Response> post(int member, byte[] ballot) {
    return posts.post(
        ballot,
        reply -> {
          BoardAnswer answer = BoardAnswer.check(reply, member, ballot, policy);
          if (reply.status() == 200) {
            highest.accumulateAndGet(
                new Receipted(answer.headSize(), reply.body(), ballot),
                (old, next) -> next.headSize() > old.headSize() ? next : old);
          }
          return answer;
        });
  }

  /**
   * The highest head in any receipt so far. It checks that receipt again, on the caller's thread.
   */
  public Optional<SignedHead> highestHead() {
    return Optional.ofNullable(highest.get())
        .filter(one -> one.headSize() > 0)
        .map(one -> Receipt.verify(one.receipt(), one.ballot(), policy).head());
  }

  /**
   * One replica's word on a member within 250 ms, or 503. Its 404 is a hint. Nothing is checked.
   */
  public CompletableFuture<Response> lookUp(int member) {
    return lookUps.ask(member);
  }
}
