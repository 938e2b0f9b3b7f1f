package org.quorate.authority.voters;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.quorate.authority.voters.Cluster.Call;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.lights.Light;
import org.quorate.protocol.lights.LightFile;
import org.quorate.protocol.masking.Delivery;
import org.quorate.voter.casting.Prepared;
import org.quorate.voter.casting.SiteLights;
import org.quorate.voter.casting.Visit;
import org.quorate.voter.casting.VotingClient;
import org.quorate.voter.visit.MemberTimes;
import org.quorate.voter.visit.Observer;
import org.quorate.voter.visit.Verdict;

/** The real client in front of the cluster, whose time passes by itself. */
abstract class ClientFixture extends ClusterFixture {
  /** A link so long that a busy test machine never makes her try a second node. */
  static final Duration PATIENT = Duration.ofMillis(MemberTimes.LONGEST_ROUND_TRIP);

  VotingClient client;

  @BeforeEach
  void startClient() {
    cluster.runClock();
    client = new VotingClient(parties.manifest, cluster.from(0), 2);
  }

  @AfterEach
  void stopClient() {
    client.close();
  }

  /** Busy servers with no line that find those silent. Their deadline is far off by any clock. */
  SiteLights peak(List<Integer> silent) {
    return new SiteLights() {
      @Override
      public CompletableFuture<Reading> read(String name) {
        long now = System.currentTimeMillis();
        List<Light> lights =
            Parties.ALL.stream()
                .filter(j -> !silent.contains(j))
                .map(
                    j ->
                        new Light(j, 1, now, 0, 0, 0, silent, Light.LATEST, false, false)
                            .signed(parties.manifest, parties.secrets(j)))
                .toList();
        byte[] file = LightFile.of(lights, "").encode(parties.manifest);
        return CompletableFuture.completedFuture(
            new Reading(LightFile.decode(parties.manifest, file), true));
      }

      @Override
      public CompletableFuture<byte[]> notices() {
        return SiteLights.NONE.notices();
      }
    };
  }

  /** A voter in a booth. */
  CompletableFuture<Verdict> vote(int member) {
    return client.vote(parties.credential(member), Parties.answers());
  }

  Verdict.Receipt cast(int member) {
    return assertInstanceOf(Verdict.Receipt.class, vote(member).join());
  }

  byte[] prepare(int member) {
    var prepared = client.prepare(parties.credential(member), Parties.answers()).join();
    return assertInstanceOf(Prepared.Ballot.class, prepared).bytes();
  }

  Visit arriveAt(int sealer, int member) {
    return arriveAt(sealer, member, Duration.ZERO, Observer.NONE);
  }

  /** A member at home who happens to try this sealer first. The other draws send nothing. */
  Visit arriveAt(int sealer, int member, Duration roundTrip, Observer observer) {
    while (true) {
      AtomicBoolean lucky = new AtomicBoolean();
      Network link =
          new ForwardingNetwork(cluster.from(0)) {
            @Override
            public CompletableFuture<Response> send(Endpoint to, Request request, Duration limit) {
              lucky.compareAndSet(
                  false,
                  request.path().startsWith("/hello") && to.address().startsWith("a" + sealer));
              return lucky.get() ? super.send(to, request, limit) : Cluster.silent();
            }
          };
      Visit visit = client.atHome(link, roundTrip).arrive(parties.credential(member), observer);
      if (lucky.get()) {
        return visit;
      }
      visit.leave();
    }
  }

  byte[] receipt(Visit visit) {
    return assertInstanceOf(Verdict.Receipt.class, visit.cast(Parties.answers()).join()).ballot();
  }

  /** Members' own requests, but for those that compare heads once they have receipts. */
  Stream<Call> hers() {
    return cluster.calls.stream()
        .filter(call -> call.from() == 0)
        .filter(call -> Stream.of("/checkpoint", "/tile", "/consistency").noneMatch(call::is));
  }

  List<Call> hers(String path) {
    return hers().filter(call -> call.is(path)).toList();
  }

  long count(String event) {
    return Objects.requireNonNull(client.counters().get(event));
  }

  /** The honest answer to an open, with a change to its delivery. */
  CompletableFuture<Response> meddle(
      Supplier<CompletableFuture<Response>> honest, UnaryOperator<Delivery> change) {
    return honest
        .get()
        .thenApply(real -> Response.ok(change.apply(delivery(real.body())).encode()));
  }
}
