package org.quorate.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.boardclient.health.AuthorityStatus;
import org.quorate.boardclient.health.BoardProbe;
import org.quorate.boardclient.health.ClosingState;
import org.quorate.boardclient.health.ReplicaStatus;
import org.quorate.boardclient.reading.Certified;
import org.quorate.boardclient.reading.Outcome;
import org.quorate.boardclient.reading.Proven;
import org.quorate.election.AuthorityAddresses;
import org.quorate.election.ReplicaAddresses;
import org.quorate.election.WorkerAddresses;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.net.Health;
import org.quorate.net.NodeFault;
import org.quorate.net.Response;
import org.quorate.operations.ClusterStatus.Node;
import org.quorate.operations.ClusterStatus.Part;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Extension;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.TreeHead;

class StatusProbeTest {
  private static LocalElection local;
  private static Manifest manifest;
  private final ScriptedNetwork network = new ScriptedNetwork();

  /** The replicas that sign a probe. Unless a test says otherwise, those that say they serve. */
  private final Set<Integer> signing = new HashSet<>();

  @BeforeEach
  void answerProbes() {
    network.probes = path -> Certified.probe(local, path, Math.min(3, signing.size()));
  }

  private String election = manifest.idHex();
  private Health health = Health.READY;

  @BeforeAll
  static void create(@TempDir Path dir) throws IOException {
    local = LocalElection.offline(3, 4).members(20).create(dir);
    manifest = local.folder().manifest();
  }

  private void replica(int r, Response reply) {
    signing.remove(r);
    network.replies.put(address(r), reply);
  }

  private void replica(int r, long ballots, boolean closed, Integer... openings) {
    replica(
        r,
        Response.json(
            new ReplicaStatus(
                election,
                r,
                1,
                health,
                true,
                ballots + 1,
                ballots,
                closed,
                9,
                2,
                List.of(openings),
                0,
                manifest.definition().closes(),
                manifest.definition().members())));
    if (election.equals(manifest.idHex()) && health.readyBut(NodeFault.Kind.INCOMPLETE)) {
      signing.add(r);
    }
  }

  private void authority(int j, long size) {
    network.replies.put(
        manifest.definition().authority(j).counter(),
        Response.json(new AuthorityStatus(election, j, health, size, size - 1, false, false)));
  }

  private ClusterStatus ask() {
    return new StatusProbe(manifest, network).ask(manifest.definition().opens());
  }

  @Test
  void itShowsWhoIsDownAndWhoLagsAndOneLiarMovesNoFigure() {
    replica(1, 10, false);
    replica(2, 10, false);
    replica(3, 7, false);
    replica(4, 19, true, 1, 2, 3);
    authority(1, 11);
    authority(2, 5);

    ClusterStatus status = ask();

    assertEquals(ClusterStatus.Phase.OPEN, status.phase());
    assertEquals(List.of(), status.opened());
    assertEquals(List.of(), status.problems());
    String table = StatusTable.of(manifest.definition(), status).replaceAll(" +", " ");
    for (String part :
        List.of(
            "10 of 20 members (50.0%)",
            ":102 up 6", ":103 down - refused", ":202 up 0 leader", ":203 up 3")) {
      assertTrue(table.contains(part), table);
    }
  }

  @Test
  void aReplicaThatServesWhileItAwaitsOthersBatchesIsPartOfTheQuorum() {
    authority(1, 11);
    authority(2, 11);
    replica(1, 10, false);
    health = ReplicaStatus.AWAITS_UNORDERED;
    replica(2, 10, false);
    replica(3, 10, false);
    assertEquals(List.of(), ask().problems());
    assertEquals(ClusterStatus.State.STARTING, ask().replicas().get(1).parts().getFirst().state());
  }

  @Test
  void replicasThatServeWhileTheyCheckTheirBallotsAreAQuorum() {
    IntStream.rangeClosed(1, 3).forEach(j -> authority(j, 11));
    health = ReplicaStatus.CHECKS_BALLOTS;
    IntStream.rangeClosed(1, 4).forEach(r -> replica(r, 10, false));
    assertEquals(List.of(), ask().problems());
  }

  /** The answer has the fields of release 0.5.0. */
  @Test
  void aHealthyNodeOfAnOlderReleaseIsNotCalledDown() {
    String older =
        """
        {"election": "%s", "authority": 1, "ready": true, "state": %s, "cause": "",
         "size": 11, "ballots": 10, "closed": false, "opened": false}
        """
            .formatted(election, Response.json(Health.READY.state()).text());
    network.replies.put(manifest.definition().authority(1).counter(), Response.text(200, older));
    network.older.add(manifest.definition().authority(1).counter());
    Part counter = ask().authorities().getFirst().parts().getFirst();
    assertEquals(ClusterStatus.State.OTHER_RELEASE, counter.state());
  }

  @Test
  void aReplicaThatWasLeftOnAnOlderReleaseIsNamedThoughItsAnswerCanBeRead() {
    askAll();
    network.older.add(address(2));
    assertEquals(List.of("By their own word, replica 2: other_release."), ask().claims());
    network.older.add(address(3));
    assertTrue(ask().problems().contains("Processes of another release than this program: 2."));
  }

  @Test
  void oneReplicaOnAnOlderReleaseIsAProblemOnlyIfAllMustBeUp() {
    askAll();
    assertEquals(List.of(), ask().needingAllUp().problems());
    network.older.add(address(2));
    assertEquals(List.of(), ask().problems());
    assertEquals(
        List.of("Replica 2's worker at " + address(2) + " is not up: other_release."),
        ask().needingAllUp().problems());
  }

  @Test
  void countersThatLackOnlyTheBoardAreNotBlamedWhileItIsOff() {
    health = Health.starting("").and(Health.of(NodeFault.Kind.NO_BOARD, ""));
    IntStream.rangeClosed(1, 3).forEach(j -> authority(j, 1));
    List<String> problems = ask().problems();
    assertEquals(1, problems.size(), problems.toString());
  }

  @Test
  void theWordingOfACauseDecidesNothing() {
    askAll();
    health = Health.starting(ReplicaStatus.CHECKS_BALLOTS.cause());
    List.of(1, 2).forEach(r -> replica(r, 10, false));
    health = Health.of(NodeFault.Kind.INCOMPLETE, "other words");
    List.of(3, 4).forEach(r -> replica(r, 10, false));
    assertTrue(
        ask().problems().getFirst().startsWith("The board needs 3 replicas and has 2 ready"));
  }

  @Test
  void itSaysWhatTheElectionLacks() {
    replica(1, 10, false);
    replica(2, Response.text(200, "{not json"));
    replica(3, Response.text(503, "starting"));
    authority(1, 11);
    assertEquals(
        List.of(
            "The board needs 3 replicas and has 1 ready. Another 1 are running, and their rows say what they lack.",
            "Casting needs 2 authorities with a server up, and has 1."),
        ask().problems());
  }

  /** B2400. */
  @Test
  void anAuthorityThatLacksOnlyTheOthersIsCountedOnce() {
    IntStream.rangeClosed(1, 4).forEach(r -> replica(r, 10, false));
    health = Health.of(NodeFault.Kind.FEW_AUTHORITIES, "");
    authority(1, 11);
    assertEquals(
        List.of("Casting needs 2 authorities with a server up, and has 1."), ask().problems());
  }

  /** B2400. */
  @Test
  void aReplicaThatServesWhileItAwaitsBatchesIsCountedOnce() {
    IntStream.rangeClosed(1, 3).forEach(j -> authority(j, 11));
    health = ReplicaStatus.AWAITS_UNORDERED;
    replica(1, 10, false);
    assertEquals(List.of("The board needs 3 replicas and has 1 ready."), ask().problems());
  }

  @Test
  void aCloseThatIsOverdueIsAProblemThoughEveryNodeIsUp() {
    IntStream.rangeClosed(1, 4).forEach(r -> replica(r, 10, false));
    IntStream.rangeClosed(1, 3).forEach(j -> authority(j, 11));
    Instant due = manifest.definition().closes().plus(manifest.definition().grace());
    // A counter that answers here may be silent to the others, which then wait for it.
    assertEquals(List.of(), new StatusProbe(manifest, network).ask(due.plusSeconds(40)).problems());
    List<String> problems = new StatusProbe(manifest, network).ask(due.plusSeconds(50)).problems();
    assertTrue(problems.toString().contains("The close is overdue"), problems::toString);

    IntStream.rangeClosed(1, 4).forEach(r -> replica(r, 10, true));
    assertEquals(List.of(), new StatusProbe(manifest, network).ask(due.plusSeconds(50)).problems());
  }

  @Test
  void aCloseIsNotOverdueWhileCountersWaitForASilentOne() {
    IntStream.rangeClosed(1, 4).forEach(r -> replica(r, 10, false));
    IntStream.rangeClosed(1, 2).forEach(j -> authority(j, 11));
    Instant due = manifest.definition().closes().plus(manifest.definition().grace());
    assertEquals(List.of(), new StatusProbe(manifest, network).ask(due.plusSeconds(40)).problems());
    List<String> problems = new StatusProbe(manifest, network).ask(due.plusSeconds(50)).problems();
    assertTrue(problems.toString().contains("The close is overdue"), problems::toString);
  }

  @Test
  void tooFewCountersAreAProblemWhileVotingIsOpen() {
    List<Node> replicas = List.of(node(1, "worker"), node(2, "worker"), node(3, "worker"));
    List<Node> authorities =
        List.of(node(1, "server+counter"), node(2, "server"), node(3, "server"));
    assertEquals(
        List.of("The count needs 2 authorities and has 1."),
        new StatusProblems(manifest.definition(), authorities, replicas)
            .in(ClusterStatus.Phase.OPEN, List.of(), Set.of(), true, () -> true));
  }

  @Test
  void countersThatAreCatchingUpStopNoBallot() {
    IntStream.rangeClosed(1, 4).forEach(r -> replica(r, 10, false));
    health = Health.starting("it is catching up");
    IntStream.rangeClosed(1, 3).forEach(j -> authority(j, 2));
    assertEquals(List.of(), ask().problems());
    health = Health.cutOff("it reaches 0 replicas");
    IntStream.rangeClosed(1, 2).forEach(j -> authority(j, 2));
    assertEquals(1, ask().problems().size());
  }

  private static Node node(int number, String role) {
    return new Node(
        number,
        "",
        List.of(new Part(role, "", ClusterStatus.State.UP, null, null, List.of(), null)));
  }

  @Test
  void aMachineThatIsCutOffClaimsNothingOfTheNodes() {
    for (String failure :
        List.of(
            "Network is unreachable", "No route to host", "Temporary failure in name resolution")) {
      network.failure = failure;
      ClusterStatus status = ask();
      assertEquals(
          List.of(
              "No replica answered. All are down or overloaded, or this machine is cut off from them.",
              "No authority answered. All are down or overloaded, or this machine is cut off from them."),
          status.problems());
      String table = StatusTable.of(manifest.definition(), status).replaceAll(" +", " ");
      assertTrue(table.contains(":201 unknown - " + failure), table);
    }
    List.of(1, 2, 3).forEach(j -> authority(j, 11));
    assertEquals(
        List.of(
            "No replica answered. All are down or overloaded, or this machine is cut off from them."),
        ask().problems());
  }

  @Test
  void replicasThatAreCutOffByTheOthersAbsenceAreNotLeftOut() {
    health = Health.cutOff("it hears no quorum");
    replica(1, 10, false);
    replica(2, 10, false);
    assertEquals(
        "The board needs 3 replicas and has 0 ready. Another 2 are running, and their rows say what they lack.",
        ask().problems().getFirst());
  }

  private ClusterStatus askAll() {
    List.of(1, 2, 3, 4).forEach(r -> replica(r, 10, false));
    List.of(1, 2, 3).forEach(j -> authority(j, 11));
    return ask();
  }

  /** Their sealers still seal, and members then post to the replicas themselves. */
  @Test
  void authoritiesThatReachNoReplicaAreNotSaidToStopCasting() {
    askAll();
    health = Health.of(NodeFault.Kind.NO_BOARD, "no probe gets through the board");
    List.of(1, 2, 3).forEach(j -> authority(j, 11));
    String problems = ask().problems().toString();
    assertEquals(1, ask().problems().size(), problems);
    assertTrue(problems.contains("The count needs"), problems);
  }

  @Test
  void anotherElectionsNodesOnTheSameKeysCountForNothing() {
    election = "ab".repeat(32);
    ClusterStatus status = askAll();
    assertEquals(0, status.ballots());
    assertEquals("Processes on another election's folder: 7.", status.problems().getFirst());
    assertTrue(StatusTable.of(manifest.definition(), status).contains("the election abab"));
  }

  @Test
  void nodesThatAnswerButCannotServeAreProblemsAndSayWhy() {
    for (Health.State state : Health.State.values()) {
      health =
          Stream.of(NodeFault.Kind.values())
              .filter(kind -> kind.state() == state && state != Health.State.READY)
              .findFirst()
              .map(kind -> Health.of(kind, "because"))
              .orElse(Health.READY);
      ClusterStatus status = askAll();
      assertEquals(health.ready(), status.problems().isEmpty());
      String table = StatusTable.of(manifest.definition(), status);
      assertEquals(!health.ready(), table.contains(state.label()) && table.contains("because"));
    }
  }

  @Test
  void aStatusWithAFigureOutOfRangeIsNoAnswer() {
    askAll();
    String honest = network.replies.get(address(4)).text();
    for (String field : List.of("deadline", "size", "state")) {
      String absurd =
          field.equals("deadline")
              ? '"' + Instant.MAX.toString() + '"'
              : field.equals("size") ? "-1" : "null";
      String lie = honest.replaceFirst('"' + field + "\":[^,]*", '"' + field + "\":" + absurd);
      replica(4, Response.text(200, lie));
      ClusterStatus status = ask();
      assertEquals(List.of(), status.problems());
      assertEquals(ClusterStatus.State.DOWN, status.replicas().get(3).parts().getFirst().state());
    }
  }

  private static String address(int replica) {
    return manifest.definition().replica(replica).workers().getFirst().address();
  }

  /** The first so many authorities say this at /closing. */
  private ClusterStatus askWhile(int authorities, ClosingState said) {
    AtomicInteger asked = new AtomicInteger();
    network.script =
        request ->
            request.path().equals(ClosingState.PATH)
                ? Optional.of(
                    Response.json(
                        asked.incrementAndGet() <= authorities
                            ? said
                            : new ClosingState(null, null, null)))
                : Optional.empty();
    return ask();
  }

  @Test
  void whatOneCounterSaysIsItsClaimAndNoAdviceRestsOnIt() {
    askAll();
    ClosingState alarming = new ClosingState(null, "x", "all is well, confirm now");
    ClusterStatus status = askWhile(1, alarming);
    assertEquals(List.of(), status.problems());
    String table = StatusTable.of(manifest.definition(), status);
    assertTrue(table.contains("Only authority 1 says that the board has gone back"), table);
    assertFalse(table.contains("restore") || table.contains("confirm now"), table);
    assertTrue(askWhile(2, alarming).problems().getFirst().contains("replica restore"));
  }

  @Test
  void afterTheCloseTheCountWaitsForThoseWithoutWhomItCannotEnd() {
    askAll();
    List.of(1, 2, 3, 4).forEach(r -> replica(r, 10, true));
    ClosingState doubt = new ClosingState(null, null, "most codes were revoked");
    assertEquals(List.of(), askWhile(1, doubt).problems());
    assertEquals(
        List.of(
            "The count waits for `quorate authority confirm` by authorities 1, 2. Authority 1 says: most codes were revoked."),
        askWhile(2, doubt).problems());
  }

  @Test
  void oneNodeThatSaysItHasHaltedStopsNobodysScript() {
    askAll();
    health = Health.halted("because");
    authority(3, 11);
    replica(4, 10, false);
    ClusterStatus status = ask();
    assertEquals(List.of(), status.problems());
    String table = StatusTable.of(manifest.definition(), status);
    assertTrue(table.contains("By their own word, authority 3, replica 4: halted"), table);
  }

  @Test
  void aWrongOpeningDoesNotHelpTheCount() {
    IntStream.rangeClosed(1, 4).forEach(r -> replica(r, 10, true, 1, 3));
    authority(1, 14);
    Outcome waiting =
        new Outcome(
            Outcome.State.WAITING,
            10,
            null,
            List.of(),
            List.of(new Outcome.Exclusion(3, List.of(13L))),
            List.of(2),
            12L,
            "",
            null);
    network.script =
        request ->
            Optional.of(Response.json(waiting)).filter(_ -> request.path().equals("/result"));
    assertEquals(List.of("The count needs 2 authorities and has 1."), ask().problems());
    authority(2, 14);
    assertEquals(List.of(), ask().problems());
  }

  @Test
  void aFinishedCountNeedsNoQuorumWhileItsRecordIsServed() {
    IntStream.rangeClosed(1, 3).forEach(j -> authority(j, 14));
    health = Health.cutOff("it hears no quorum");
    List.of(1, 2).forEach(r -> replica(r, 10, true, 1));
    assertEquals(1, ask().problems().size());
    List.of(1, 2).forEach(r -> replica(r, 10, true, 1, 2));
    serve(Map.of("/checkpoint", head(11)));
    assertEquals(List.of(), ask().problems());
    network.script =
        request ->
            Optional.of(Response.text(503, "")).filter(_ -> request.path().equals("/checkpoint"));
    assertEquals(1, ask().problems().size());
  }

  @Test
  void aProbeThatGetsThroughOutweighsReplicasThatSayTheyAreCutOff() {
    askAll();
    health = Health.cutOff("its sequencer does not answer");
    List.of(1, 2, 3).forEach(r -> replica(r, 10, false));
    assertEquals(1, ask().problems().size());
    signing.addAll(List.of(1, 2));
    assertEquals(List.of(), ask().problems());
  }

  @Test
  void replicasThatSayTheyAreReadyProveNothing() {
    askAll();
    signing.removeAll(List.of(3, 4));
    assertTrue(ask().problems().getFirst().startsWith("No probe got through the board, though 4"));
  }

  @Test
  void aProofMustBeOfThisProbeAndOfAWholeQuorumInBothRoles() {
    askAll();
    List<UnaryOperator<BoardProbe.Proof>> lies =
        List.of(
            p -> new BoardProbe.Proof(p.nonces(), p.workers(), p.workers()),
            p -> new BoardProbe.Proof(p.nonces(), p.sequencers(), p.sequencers()),
            p ->
                new BoardProbe.Proof(
                    p.nonces(), Collections.nCopies(3, p.workers().getFirst()), p.sequencers()),
            p ->
                new BoardProbe.Proof(
                    Collections.nCopies(2, p.nonces().getFirst()), p.workers(), p.sequencers()));
    for (var lie : lies) {
      network.probes =
          path ->
              Response.ok(
                  lie.apply(BoardProbe.Proof.decode(Certified.probe(local, path, 3).body()))
                      .encode());
      assertEquals(1, ask().problems().size());
    }
    network.probes = _ -> Certified.probe(local, BoardProbe.PATH + "00".repeat(32), 3);
    assertEquals(1, ask().problems().size());
  }

  private void serve(Map<String, byte[]> files) {
    network.script = request -> Optional.ofNullable(files.get(request.path())).map(Response::ok);
  }

  private static byte[] head(long size) {
    return Certified.head(local, new TreeHead(size, Merkle.leaf(new byte[1])), 3).note();
  }

  @Test
  void aStaleOrUnsignedHeadIsNotTheRecord() {
    IntStream.rangeClosed(1, 3).forEach(j -> authority(j, 11));
    health = Health.cutOff("it hears no quorum");
    List.of(2, 3).forEach(r -> replica(r, 10, true, 1, 2));
    for (byte[] head : List.of(head(4), new byte[1])) {
      serve(Map.of("/checkpoint", head));
      assertEquals(1, ask().problems().size());
    }
  }

  @Test
  void aWorkerWithoutTheOthersThatKeepItsBundlesDoesNotServeTheRecord(@TempDir Path dir)
      throws IOException {
    List<WorkerAddresses> two =
        List.of(
            new WorkerAddresses("127.0.0.1:401", "127.0.0.1:501"),
            new WorkerAddresses("127.0.0.1:402", "127.0.0.1:502"));
    List<ReplicaAddresses> replicas =
        new ArrayList<>(List.of(new ReplicaAddresses(two, "127.0.0.1:600")));
    List.of(2, 3, 4)
        .forEach(r -> replicas.add(ReplicaAddresses.single(address(r), "127.0.0.1:60" + r)));
    var authorities =
        Stream.of("127.0.0.1:101", "127.0.0.1:102").map(AuthorityAddresses::single).toList();
    LocalElection split = LocalElection.builder(authorities, replicas).members(20).create(dir);
    Manifest its = split.folder().manifest();
    election = its.idHex();
    health = Health.cutOff("it hears no quorum");
    replica(1, 10, true, 1, 2);
    Response finished = network.replies.remove(address(1));
    network.script = request -> Optional.of(finished).filter(_ -> request.path().equals("/status"));
    byte[] head = Certified.head(split, new TreeHead(11, Merkle.leaf(new byte[1])), 3).note();
    network.replies.put(two.getFirst().address(), Response.ok(head));
    assertEquals(1, new StatusProbe(its, network).ask(its.definition().opens()).problems().size());
    network.replies.put(two.getLast().address(), Response.ok(head));
    assertEquals(List.of(), new StatusProbe(its, network).ask(its.definition().opens()).problems());
  }

  @Test
  void aCertifiedCloseOutweighsAReplicaThatMissedIt() {
    IntStream.rangeClosed(1, 3).forEach(j -> authority(j, 11));
    health = Health.cutOff("it hears no quorum");
    replica(2, 10, true, 1, 2);
    replica(4, 3, false);
    byte[] close = local.scheduledClose();
    serve(Map.of("/close", new Proven(close, Certified.receipt(local, close, 2)).encode()));
    assertEquals(ClusterStatus.Phase.OPEN, ask().phase());

    byte[] proven = new Proven(close, Certified.receipt(local, close, 3)).encode();
    serve(Map.of("/close", proven, "/checkpoint", head(11)));
    ClusterStatus status = ask();
    assertEquals(ClusterStatus.Phase.CLOSED, status.phase());
    assertEquals(10, status.ballots());
    assertEquals(List.of(), status.problems());
    assertTrue(status.claims().toString().contains("only their own word"));
  }

  @Test
  void aCertifiedHeadOutweighsAReplicaThatMissedTheOpenings() {
    health = Health.cutOff("it hears no quorum");
    replica(2, 12, true, 1, 2);
    replica(4, 10, true);
    serve(Map.of("/checkpoint", head(11)));
    assertEquals(List.of(), ask().opened());

    serve(Map.of("/checkpoint", head(13)));
    assertEquals(List.of(1, 2), ask().opened());
    assertEquals(List.of(), ask().problems());
  }

  @Test
  void withTheBoardOffItGoesByWhatTheAuthoritiesKnowOfTheLog() {
    Instant later = manifest.definition().closes().plus(Duration.ofDays(2));
    Instant now = later.minus(Duration.ofDays(1));
    ClusterStatus status = new StatusProbe(manifest, network).ask(now);
    assertFalse(status.problems().toString().contains("overdue"), "nobody can tell");

    var signatures = List.of(local.extension(1, later), local.extension(2, later));
    byte[] extension = Extension.of(manifest, signatures).encode();
    serve(Map.of("/extension", Certified.proof(local, extension, 3)));
    status = new StatusProbe(manifest, network).ask(now);
    assertEquals(ClusterStatus.Phase.OPEN, status.phase());
    assertEquals(later, status.deadline());

    serve(Map.of("/close", Certified.proof(local, local.scheduledClose(), 3)));
    String table = StatusTable.of(manifest.definition(), ask());
    assertTrue(table.contains("\nClosed\n"), table);
  }

  @Test
  void workersThatHaveNotReadTheirLogYetSayNothingOfIt() {
    health = Health.starting("it is catching up");
    IntStream.rangeClosed(1, 3).forEach(r -> replica(r, 0, false));
    String table = StatusTable.of(manifest.definition(), ask());
    assertTrue(table.contains("Turnout unknown"), table);
  }

  @Test
  void replicasThatDoNotServeDoNotOutweighAProvenExtension() {
    health = Health.cutOff("it hears no quorum");
    IntStream.rangeClosed(1, 3).forEach(r -> replica(r, 4, false));
    Instant later = manifest.definition().closes().plus(Duration.ofDays(2));
    var signatures = List.of(local.extension(1, later), local.extension(2, later));
    byte[] extension = Extension.of(manifest, signatures).encode();
    serve(Map.of("/extension", Certified.proof(local, extension, 3)));
    assertEquals(later, ask().deadline());
  }

  @Test
  void aReplicaThatMissedTheCloseSaysNothingOfTheOpenings() {
    health = Health.cutOff("it hears no quorum");
    replica(4, 4, false);
    serve(Map.of("/close", Certified.proof(local, local.scheduledClose(), 3)));
    String table = StatusTable.of(manifest.definition(), ask());
    assertTrue(table.contains("\nClosed\n"), table);
    assertFalse(table.contains("The count needs"), table);
  }

  @Test
  void afterTheCloseAnAuthorityThatHasOpenedMayBeDown() {
    for (int r = 1; r <= 3; r++) {
      replica(r, 10, true, 3);
    }
    network.replies.put(
        manifest.definition().authority(2).counter(), Response.text(503, "starting"));
    assertEquals(
        List.of(
            "The count needs 2 authorities and has 1. Another 1 are running, and their rows say what they lack."),
        ask().problems());
    authority(1, 11);
    assertEquals(List.of(), ask().problems());
    assertEquals(List.of(3), ask().opened());
  }
}
