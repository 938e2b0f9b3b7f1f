package org.quorate.client.casting;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.quorate.client.casting.FakeCluster.Call;
import org.quorate.lab.fixture.memory.Coalition;
import org.quorate.protocol.AuthoritySecrets;
import org.quorate.protocol.BallotVerifier;
import org.quorate.protocol.CastingRequest;

/** A member at home, on a link so long that a busy test machine makes no reply overdue. */
abstract class HomeFixture extends ClientFixture {
  final VotingClient home = client.atHome(cluster, Route.RELAY, Duration.ofSeconds(1));

  HomeFixture() {
    cluster.helloTakes = Duration.ofMillis(500);
  }

  Visit arrive(int member) {
    return home.arrive(election.credentials.get(member), Observer.NONE);
  }

  byte[] receipt(Visit visit) {
    return assertInstanceOf(Verdict.Receipt.class, visit.cast(TestElection.answers()).join())
        .ballot();
  }

  /** These authorities refuse connections, and the others say so. */
  void away(Set<Integer> dead) {
    cluster.reports = _ -> dead.stream().sorted().toList();
    cluster.conduct =
        (call, honest) ->
            call.toAuthority() && dead.contains(call.node())
                ? FakeCluster.dead()
                : honest.get().now();
  }

  /** Her own requests, but for those that compare heads once she has her receipt. */
  Stream<Call> hers() {
    return cluster.calls.stream()
        .filter(
            call ->
                Stream.of("/relay", "/checkpoint", "/tile", "/consistency").noneMatch(call::is));
  }

  List<String> paths() {
    return hers().map(call -> call.request().path()).toList();
  }

  Call await(String path) {
    while (true) {
      Optional<Call> found = hers().filter(call -> call.is(path)).findFirst();
      if (found.isPresent()) {
        return found.get();
      }
      LockSupport.parkNanos(1_000_000);
    }
  }

  CastingRequest decode(Call call) {
    return CastingRequest.decode(parameters, call.request().body());
  }

  /** What all the authorities together read in a ballot. */
  boolean[] read(byte[] ballot) {
    var verified = new BallotVerifier(election.manifest, election).verify(List.of(ballot));
    Map<Integer, AuthoritySecrets> secrets = new TreeMap<>();
    election.secrets.forEach(own -> secrets.put(secrets.size() + 1, own));
    return new Coalition(election.manifest, secrets, verified.getFirst().value())
        .read()
        .orElseThrow();
  }
}
