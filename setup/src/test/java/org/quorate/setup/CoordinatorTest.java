package org.quorate.setup;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.testing.Eventually;
import org.quorate.election.ElectionFolder;
import org.quorate.election.HexFields;
import org.quorate.election.KeyFile;
import org.quorate.election.Progress;
import org.quorate.election.SetUp;
import org.quorate.group.SigningKey;
import org.quorate.lab.fixture.PortBlock;
import org.quorate.memberlist.MemberList;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.EscrowKey;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Terms;
import org.quorate.protocol.roll.Credential;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.protocol.roll.Roll;
import org.quorate.registrar.issue.Registrar;
import org.quorate.setup.electionfile.ElectionFile;
import org.quorate.setup.electionfile.StandIns;

@Timeout(180)
class CoordinatorTest {
  private static final String FILE =
      """
      version = 1
      title = "Anual meeting"
      questions = ["Merge?"]
      members = 3
      time_zone = "UTC"
      opens = "2099-01-01 9:00"
      closes = "2099-01-02 9:00"
      allow_fewer_replicas = true
      invite_officer = true
      authority = [{ name = "North", address = "n.example:443" }, { name = "Suoth", address = "s.example:443" }]
      replica = [{ name = "East", address = "e.example:443", peer_address = "e.example:7000" }]
      """;
  private static final List<String> PARTIES =
      List.of("authority North", "authority S", "replica East", "officer", "registrar");

  @TempDir Path dir;
  private PortBlock ports;
  private String address;
  private MemberList members;
  private final List<Run> runs = new ArrayList<>();

  /** A command on a thread of its own, and all that it has said. */
  private final class Run implements Operator {
    volatile String said = "";
    boolean agrees = true;
    FutureTask<Manifest> result;
    Thread thread;

    @Override
    public synchronized void say(String text) {
      said = said.concat(text + "\n");
    }

    @Override
    public void confirm(String question) {
      say(question);
      if (!agrees) {
        throw new IllegalStateException("not confirmed");
      }
    }

    Run start(Callable<Manifest> command) {
      result = new FutureTask<>(command);
      thread = Thread.ofPlatform().start(result);
      runs.add(this);
      return this;
    }

    Run awaitSaying(String text) throws Exception {
      Eventually.sees(text, () -> said, soFar -> soFar.contains(text) || result.isDone());
      if (!said.contains(text)) {
        result.get();
        fail(said);
      }
      return this;
    }

    void stop() throws InterruptedException {
      thread.interrupt();
      thread.join();
    }

    void assertFails(String complaint) {
      String message = assertThrows(ExecutionException.class, result::get).getCause().getMessage();
      assertTrue(message.contains(complaint), message);
    }
  }

  @BeforeEach
  void prepare() throws IOException {
    ports = PortBlock.reserve();
    address = ports.nextAddress();
    members = MemberList.of(Files.writeString(dir.resolve("members.csv"), "member_id\n1\n2\n3\n"));
  }

  @AfterEach
  void stopAll() throws Exception {
    for (Run run : runs) {
      run.stop();
    }
    ports.close();
  }

  private Run coordinate(String text, String... reset) throws Exception {
    Path file = Files.writeString(dir.resolve("election.toml"), text);
    Run run = new Run();
    return run.start(
            () -> Coordinator.run(file, dir.resolve("election"), address, List.of(reset), run))
        .awaitSaying("quorate://");
  }

  private Invitation invitation(String party) throws IOException {
    return Files.readAllLines(dir.resolve("election.coordinator/invitations.txt")).stream()
        .filter(line -> line.startsWith(party))
        .map(Invitation::parse)
        .findFirst()
        .orElseThrow();
  }

  private Run join(String party, Invitation invitation, Run run) {
    Path folder = dir.resolve(party + "/election");
    Path secret = dir.resolve(party + "/secret");
    return run.start(
        () ->
            party.startsWith("registrar")
                ? Participant.joinAsRegistrar(invitation, folder, members, secret, run)
                : Participant.join(invitation, folder, secret, run));
  }

  private Run join(String party) throws IOException {
    return join(party, invitation(party), new Run());
  }

  private List<Run> joinAll(List<String> parties) throws IOException {
    List<Run> joined = new ArrayList<>();
    for (String party : parties) {
      joined.add(join(party));
    }
    return joined;
  }

  private String assertAllHaveOneElection(Run coordinator, List<Run> parties) throws Exception {
    for (Run party : parties) {
      party.result.get();
    }
    String id = coordinator.result.get().idHex();
    assertEquals(
        id, ElectionFolder.openAndCheck(dir.resolve("election"), Progress.NONE).manifest().idHex());
    for (String party : PARTIES) {
      assertEquals(
          id,
          ElectionFolder.openAndCheck(dir.resolve(party + "/election"), Progress.NONE)
              .manifest()
              .idHex());
    }
    return id;
  }

  private Path coordinatorFiles() throws IOException {
    try (Stream<Path> all = Files.list(dir.resolve("election.coordinator"))) {
      return all.filter(path -> Files.exists(path.resolve("definition"))).findFirst().orElseThrow();
    }
  }

  @Test
  void restartsLoseNothingAndATypoCostsOneCommandEach() throws Exception {
    Run coordinator = coordinate(FILE);
    List<Run> parties = joinAll(PARTIES.subList(1, 5));
    coordinator.awaitSaying("to join: authority North\n");
    parties.getFirst().awaitSaying("to join: authority North\n");
    coordinator.stop();
    parties.removeLast().stop();

    coordinator = coordinate(FILE);
    parties.add(join("authority North"));
    coordinator.awaitSaying("send the roll: registrar").stop();
    String defined = coordinatorFiles().getFileName().toString();
    coordinator =
        coordinate("# only a comment is new\n" + FILE).awaitSaying("Definition " + defined);
    parties.add(join("registrar"));
    String first = assertAllHaveOneElection(coordinator, parties);

    Invitation south = invitation("authority S");
    coordinator = coordinate(FILE.replace("Anual", "Annual").replace("Suoth", "South"));
    assertEquals(south, invitation("authority S"));
    assertNotEquals(first, assertAllHaveOneElection(coordinator, joinAll(PARTIES)));
    assertEquals(
        first,
        ElectionFolder.readManifest(dir.resolve("replica East/election.replaced-1")).idHex());

    Path codes = dir.resolve("codes.csv");
    new Registrar(
            members,
            dir.resolve("registrar/election"),
            dir.resolve("registrar/secret"),
            Progress.NONE)
        .issueCodes(URI.create("https://vote.example.org/"), codes);
    assertEquals(4, Files.readAllLines(codes).size());
  }

  @Test
  void aRegistrarWhoSharesTheOrganisersFolderEndsWithHerSecret() throws Exception {
    Run coordinator = coordinate(FILE);
    joinAll(PARTIES.subList(1, 4));
    Run north = join("authority North");
    coordinator.awaitSaying("send the roll: registrar");
    north.stop();
    Run registrar = joinBesideTheOrganiser("secret");
    Eventually.holds("the roll", () -> Files.exists(coordinatorFiles().resolve("roll")));
    registrar.stop();
    join("authority North");
    coordinator.awaitSaying("Election id");

    joinBesideTheOrganiser("mistyped").assertFails("mistyped does not exist");
    joinBesideTheOrganiser("secret").result.get();
    Path codes = dir.resolve("codes.csv");
    new Registrar(members, dir.resolve("election"), dir.resolve("secret"), Progress.NONE)
        .issueCodes(URI.create("https://vote.example.org/"), codes);
    assertEquals(4, Files.readAllLines(codes).size());
  }

  private Run joinBesideTheOrganiser(String secret) throws IOException {
    Invitation invitation = invitation("registrar");
    Run run = new Run();
    return run.start(
        () ->
            Participant.joinAsRegistrar(
                invitation, dir.resolve("election"), members, dir.resolve(secret), run));
  }

  @Test
  void nothingIsSignedWithoutConsentAndAWaitingPartyFollowsACorrection() throws Exception {
    Run coordinator = coordinate(FILE);
    List<Run> parties = joinAll(PARTIES.subList(1, 5));
    Run doubter = new Run();
    doubter.agrees = false;
    join("authority North", invitation("authority North"), doubter).assertFails("not confirmed");
    coordinator.awaitSaying("send an escrow key: authority North\n").stop();
    assertFalse(Files.exists(dir.resolve("authority North/secret.signed")));

    coordinator = coordinate(FILE.replace("Anual", "Annual"));
    parties.add(join("authority North"));
    assertAllHaveOneElection(coordinator, parties);
    assertEquals(2, parties.getFirst().said.lines().filter(l -> l.startsWith("Sign this")).count());
  }

  @Test
  void aSeatIsItsInviteesAlone() throws Exception {
    Run coordinator = coordinate(FILE);
    Invitation north = invitation("authority North");
    join("stranger", north, new Run()).awaitSaying("Waiting for these").stop();
    join("authority North").assertFails("has joined with other keys");
    join("stranger", invitation("authority S"), new Run()).assertFails("appears twice");
    coordinator.stop();

    coordinator = coordinate(FILE, "authority North");
    join("stranger", north, new Run()).assertFails("does not know this invitation");
    joinAll(PARTIES.subList(0, 4));
    coordinator.awaitSaying("send the roll");
    Invitation south = invitation("authority S");
    try (Network network = HttpNetwork.client(1)) {
      for (String name : List.of("roll", "escrow-keys/1", "key")) {
        Request write =
            Request.post(
                "/"
                    + south.token()
                    + SetUpApi.PIECE
                    + coordinatorFiles().getFileName()
                    + "/0/"
                    + name,
                new byte[1]);
        assertEquals(
            403, network.send(south.coordinator(), write, Duration.ofSeconds(30)).get().status());
      }
    }
  }

  @Test
  void twoRegistrarsMakeTheRollTogetherAndEachIssuesHerHalf() throws Exception {
    Run coordinator = coordinate("registrars = 2\n" + FILE);
    List<Run> parties = joinAll(PARTIES.subList(0, 4));
    Run first = join("registrar 1").awaitSaying("as registrar 1 of 2?");
    coordinator.awaitSaying("commit to a half of the roll: registrar 2\n");
    assertFalse(Files.exists(coordinatorFiles().resolve("registrars/half-1")));
    first.stop();
    members = MemberList.of(Files.writeString(dir.resolve("other.csv"), "member_id\n3\n2\n1\n"));
    parties.add(join("registrar 2"));
    coordinator.awaitSaying("send a half of the roll: registrar 1\n");
    parties.add(join("registrar 1"));
    for (Run party : parties) {
      assertEquals(party.result.get().idHex(), coordinator.result.get().idHex());
    }

    ElectionFolder folder = ElectionFolder.openAndCheck(dir.resolve("election"), Progress.NONE);
    List<Credential> halves = new ArrayList<>();
    for (String registrar : List.of("registrar 1", "registrar 2")) {
      Path own = dir.resolve(registrar);
      new Registrar(members, own.resolve("election"), own.resolve("secret"), Progress.NONE)
          .issueCodes(URI.create("https://vote.example.org/"), own.resolve("codes.csv"));
      String code = Files.readAllLines(own.resolve("codes.csv")).get(1).split("\"", -1)[7];
      halves.add(Credential.parse(folder.manifest(), code));
    }
    assertEquals(halves.getFirst().member(), halves.getLast().member());
    List<MemberKey> keys = MemberKey.derive(folder.manifest(), halves);
    assertArrayEquals(
        folder.rollKey(halves.getFirst().member()),
        Roll.sum(keys.getFirst().publicKey(), keys.getLast().publicKey(), false));
  }

  @Test
  void aSecondRegistrarWithOtherMembersShowsNoHalf() throws Exception {
    Run coordinator = coordinate("registrars = 2\n" + FILE);
    joinAll(PARTIES.subList(0, 4));
    join("registrar 1");
    coordinator.awaitSaying("commit to a half of the roll: registrar 2\n");
    members = MemberList.of(Files.writeString(dir.resolve("other.csv"), "member_id\n1\n2\n4\n"));
    join("registrar 2").assertFails("other members' ids");
    assertFalse(Files.exists(coordinatorFiles().resolve("registrars/half-2")));
  }

  @Test
  void aCoordinatorThatSwapsTheDefinitionOrAnEscrowKeyGetsNoSignature() throws Exception {
    Run coordinator = coordinate(FILE);
    List<Run> parties = joinAll(PARTIES.subList(0, 4));
    coordinator.awaitSaying("send the roll");
    parties.getFirst().stop();
    join("registrar");
    coordinator.awaitSaying("send an escrow key: authority North\n");

    Path key = coordinatorFiles().resolve("escrow-keys/2");
    byte[] right = Files.readAllBytes(key);
    byte[] hash = SetUp.readDefinition(coordinatorFiles()).hash();
    byte[] own = EscrowKey.prove(SigningKey.generate(), hash, 2);
    Files.write(key, HexFields.decode(right).put("key", own).encode());
    join("authority North").assertFails("is not the escrow key that authority 2");
    Files.write(key, right);

    Path definition = coordinatorFiles().resolve("definition");
    byte[] real = Files.readAllBytes(definition);
    Files.write(definition, ElectionFile.read(dir, FILE, new StandIns(), new byte[32]).encode());
    join("authority North").assertFails("another definition");
    assertFalse(Files.exists(dir.resolve("authority North/secret.signed")));

    Definition current = Definition.decode(real);
    Files.write(definition, current.with(1, Terms.NONE, 1).encode());
    join("authority North").assertFails("version 1");
    Files.write(definition, current.with(2, current.terms(), 1).encode());
    join("authority North").assertFails("version 2");

    Files.write(definition, real);
    assertEquals("Anual meeting", join("authority North").result.get().definition().title());
  }

  @Test
  void aLockedSecretDoesNotGiveWayToAnUnlockedOne() throws Exception {
    var _ = assertAllHaveOneElection(coordinate(FILE), joinAll(PARTIES));
    Path secret = dir.resolve("registrar/secret");
    KeyFile.relock(secret, () -> "for tests only");
    coordinate(FILE.replace("Anual", "Annual"));
    joinAll(PARTIES).getLast().assertFails("needs a passphrase");
    assertTrue(Files.readString(secret).contains("locked-keys"));
  }
}
