package org.quorate.lab.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.lab.fixture.Cli.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.audit.NodeElection;
import org.quorate.base.testing.Eventually;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.election.Progress;
import org.quorate.election.ReplicaKeyring;
import org.quorate.lab.drill.LocalRig;
import org.quorate.lab.drill.workload.Workload;
import org.quorate.lab.drill.workload.WorkloadFile;
import org.quorate.net.Endpoint;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.operations.StatusMetrics;
import org.quorate.operations.StatusProbe;
import org.quorate.tlog.Hash;
import org.quorate.tlog.HeadSignature;
import org.quorate.tlog.HeadSigner;
import org.quorate.tlog.Policy;
import org.quorate.tlog.TreeHead;

/** The auditor's and the laboratory's commands, against running nodes that hold one ballot. */
@Timeout(180)
class LiveCommandsTest {
  private static final String WORKLOAD =
      """
      {"members": 10, "replicas": 4, "yes_share": [0.5, 0.5, 0.5],
       "phases": [{"seconds": 1, "from_per_s": 1, "to_per_s": 1}]}""";

  private static final String REAL = "110";
  private static final String CLAIMED = "001";

  @TempDir static Path dir;
  private static LocalRig rig;
  private static Path election;
  private static Path record;

  @BeforeAll
  @Timeout(300)
  static void castAndMirror() throws Exception {
    Workload workload = WorkloadFile.parse(WORKLOAD.getBytes(UTF_8));
    rig =
        LocalRig.start(
            workload,
            workload.questionTexts(),
            dir.resolve("cluster"),
            dir.resolve("logs"),
            Progress.NONE);
    rig.awaitReady();
    election = rig.election().electionDir();
    String code = rig.election().credentials().credential(0).code(rig.manifest());
    Files.writeString(dir.resolve("code"), code);
    Files.writeString(dir.resolve("link"), "https://vote.example.org/#" + code);
    assertHolds("at position 1", recordSession(0, "transcript", "code"));

    record = dir.resolve("record");
    // Some replicas may be a head behind the one that gave the receipt.
    for (int replica = 1; replica <= 4; replica++) {
      var node = worker(replica);
      Eventually.sees(
          "her ballot", () -> get(node, "/members/0").status(), status -> status == 200);
    }
    assertHolds("2 entries", run(0, "mirror", election, "--replicas", "--out", record));
  }

  @AfterAll
  static void stop() throws IOException {
    if (rig != null) {
      rig.close();
    }
  }

  @Test
  void aMirrorRestoresNoRunningBoardAndMendsAStartingNodesRoll() throws IOException {
    Path copy = dir.resolve("saved");
    run(0, "mirror", election, "--replicas", "--saved", "--out", copy);
    Object[] restore = {
      "replica",
      "restore",
      "--election",
      election,
      "--keys",
      rig.election().replicaKeyFile(1),
      "--data",
      dir.resolve("restored"),
      "--from",
      copy
    };
    assertHolds("Start this replica on an empty folder", run(1, restore));

    Files.write(copy.resolve("roll"), new byte[5]);
    assertArrayEquals(rig.election().folder().rollKey(1), NodeElection.open(copy).rollKey(1));
  }

  @Test
  void aLiveSessionCanBeForgedAndCastsOnlyOnce() {
    Path lie = dir.resolve("lie");
    run(0, "coercion", "forge", dir.resolve("transcript"), lie, "--answers", CLAIMED);
    assertHolds(CLAIMED, run(0, "coercion", "check", lie));
    assertHolds("voted already", recordSession(1, "again", "link"));
  }

  @Test
  void aCodeAndAReceiptSurviveAWindowsEditor() throws IOException {
    String id = "--id=" + rig.manifest().idHex();
    Path receipt = dir.resolve("receipt");
    run(
        3,
        "vote",
        "--election=" + election,
        id,
        "--code-file=" + resaved(dir.resolve("code")),
        "--answers=" + REAL,
        "--data=" + dir.resolve("state"),
        "--receipt=" + receipt);
    String output =
        run(0, "receipt", "check", resaved(receipt), "--election=" + record, id, "--record");
    assertHolds("at position 1", output);
    assertHolds("this copy ends before the close", output);
  }

  private static Path resaved(Path file) throws IOException {
    String text = "\uFEFF" + (Files.readString(file) + "\n").replace("\n", "\r\n");
    return Files.writeString(Path.of(file + ".txt"), text);
  }

  @Test
  void itTakesFourKeyFilesToReadARecordedBallot() {
    assertHolds(CLAIMED + "  fits", secrecy(0, 1, 3));
    assertHolds("They read the ballot: " + REAL, secrecy(1, 1, 4));
    assertHolds("no ballot at position 0", secrecy(1, 0, 3));
    assertHolds("no ballot at position 2", secrecy(1, 2, 3));
  }

  @Test
  void theMirrorAndTheReplicasPassTheAudit() {
    assertHolds("\"ballots\":1,\"yes\":null", run(0, "audit", record, "--json"));
    assertHolds("The record is valid", run(0, "audit", election, "--replicas"));
  }

  @Test
  void theMonitorTurnsARivalHeadIntoEvidence() throws IOException {
    Path evidence = dir.resolve("evidence");
    Path honest = record.resolve("checkpoint");
    run(0, "monitor", election, "--once", "--head", honest, "--out", evidence);

    Policy policy = rig.manifest().policy();
    TreeHead rival = new TreeHead(2, Hash.of(new byte[Hash.SIZE]));
    List<HeadSignature> signatures = Stream.of(2, 3, 4).map(r -> sign(r, rival)).toList();
    Path shown = Files.write(dir.resolve("rival"), policy.assemble(rival, signatures).note());
    run(3, "monitor", election, "--once", "--head", shown, "--out", evidence);

    try (Stream<Path> files = Files.list(evidence)) {
      Path file = files.filter(f -> f.toString().endsWith(".evidence")).findAny().orElseThrow();
      String verdict = run(0, "evidence", "check", file, "--id", rig.manifest().idHex());
      assertHolds("The board has forked", verdict);
      assertHolds("signed both.", verdict);
      assertFalse(verdict.contains("Replica 1 "), verdict);
      run(1, "evidence", "check", file, "--id", "0".repeat(64));
    }
    assertHolds("proves nothing", run(1, "evidence", "check", honest));
    assertHolds("is a folder", run(1, "evidence", "check", evidence));
  }

  @Test
  void everyMetricInTheOperatorsPageIsServed() throws IOException {
    String served =
        metrics(worker(1))
            + metrics(Endpoints.counter(rig.manifest().definition(), 1))
            + StatusMetrics.of(new StatusProbe(rig.manifest(), rig.network()).ask(Instant.now()));
    List<String> named =
        Pattern.compile("`((quorate|process|jvm)_[a-z_]+)")
            .matcher(Files.readString(Path.of("../docs/monitoring.md")))
            .results()
            .map(found -> found.group(1))
            .toList();
    assertFalse(named.isEmpty());
    named.forEach(name -> assertHolds("# TYPE " + name + " ", served));
  }

  private static String metrics(Endpoint node) {
    return new String(get(node, "/metrics").body(), UTF_8);
  }

  private static Endpoint worker(int replica) {
    return new AddressBook(rig.manifest().definition()).publicPort(replica, 0);
  }

  private static Response get(Endpoint node, String path) {
    return rig.network().send(node, Request.get(path), Duration.ofSeconds(30)).join();
  }

  private static HeadSignature sign(int replica, TreeHead head) {
    ReplicaKeyring keys = rig.election().replicaKeys(replica);
    return new HeadSigner(rig.manifest().policy(), replica, keys.log(), keys.cosigner())
        .sign(head, 1);
  }

  private static String recordSession(int status, String transcript, String codeFile) {
    return run(
        status,
        "coercion",
        "record",
        dir.resolve(transcript),
        "--answers=" + REAL,
        "--election=" + election,
        "--code-file=" + dir.resolve(codeFile));
  }

  private static String secrecy(int status, int position, int colluders) {
    String keys =
        IntStream.rangeClosed(1, colluders)
            .mapToObj(j -> rig.election().authorityKeyFile(j).toString())
            .collect(joining(","));
    return run(
        status,
        "secrecy",
        "--record=" + record,
        "--position=" + position,
        "--keys=" + keys,
        "--claim=" + CLAIMED);
  }

  private static void assertHolds(String wanted, String output) {
    assertTrue(output.contains(wanted), () -> "no \"" + wanted + "\" in:\n" + output);
  }
}
