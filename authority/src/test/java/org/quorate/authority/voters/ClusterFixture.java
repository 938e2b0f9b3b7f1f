package org.quorate.authority.voters;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.authority.Attempt;
import org.quorate.authority.issuing.CastingServer;
import org.quorate.authority.voters.Cluster.Call;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.masking.CastingRequest;
import org.quorate.protocol.masking.Delivery;
import org.quorate.protocol.scheme.BallotScheme;

/** A fresh cluster for each test. The time limit only catches a voter who is stuck. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class ClusterFixture {
  Parties parties;
  Parameters parameters;
  Cluster cluster;

  @BeforeAll
  void makeElection(@TempDir Path folder) throws IOException {
    parties = new Parties(folder, Definition.VERSION);
    parameters = parties.parameters;
  }

  @BeforeEach
  void startCluster() {
    cluster = new Cluster(parties, capacity());
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  CastingServer.Capacity capacity() {
    return new CastingServer.Capacity(1, 1000, 1L << 30);
  }

  /** A session at authority 1, a message at a time. */
  Attempt attempt(int member) {
    return attempt(member, 1);
  }

  Attempt attempt(int member, int sealer) {
    return new Attempt(
        parties.manifest, parties.key(member), sealer, sent -> cluster.handle(sealer, sent).join());
  }

  byte[] open(Attempt voter) {
    return voter.ask("/open", voter.openRequest());
  }

  Response post(int authority, String path, byte[] body) {
    return cluster.handle(authority, Request.post(path, body)).join();
  }

  int status(String path, byte[] body) {
    return post(1, path, body).status();
  }

  Delivery delivery(byte[] opened) {
    return Delivery.decode(parameters, CastingRequest.Step.OPEN, opened);
  }

  CastingRequest decode(Call call) {
    return CastingRequest.decode(parameters, call.request().body());
  }

  double gauge(String name) {
    return cluster.metrics(1).registry().get("quorate." + name).gauge().value();
  }

  Set<Integer> slots(byte[] ballot, Slot.Kind kind) {
    List<Slot> slots = BallotScheme.of(parties.manifest).decode(ballot).slots();
    return Parties.ALL.stream()
        .filter(j -> slots.get(j - 1).kind() == kind)
        .collect(Collectors.toSet());
  }

  /** The slots that stand in for missing masks. */
  Set<Integer> absent(byte[] ballot) {
    return slots(ballot, Slot.Kind.ESCROW);
  }

  void assertAllFresh(byte[] ballot) {
    assertEquals(Set.copyOf(Parties.ALL), slots(ballot, Slot.Kind.FRESH));
  }
}
