package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.cli.SmallElection.assertHolds;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.testing.Eventually;
import org.quorate.election.ElectionFolder;
import org.quorate.lab.fixture.Cli;
import org.quorate.lab.fixture.PortBlock;
import org.quorate.memberlist.MemberList;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.setup.Coordinator;
import org.quorate.setup.Invitation;
import org.quorate.setup.Operator;
import org.quorate.setup.Participant;
import org.quorate.setup.electionfile.ElectionFile;

/** {@code quorate node} past the walk-through's first start, and {@code election new}. */
@Timeout(180)
class NodeCommandTest {
  private static final String ELECTION =
      """
      version = 1
      title = "Society"
      questions = ["A shed?"]
      members = 2
      time_zone = "UTC"
      opens = "2090-05-01 09:00"
      closes = "2090-05-02 09:00"
      allow_fewer_replicas = true
      authority = [{ name = "A", address = "%s" }, { name = "B", address = "%s" }]
      replica = [{ name = "R", address = "%s", peer_address = "%s" }]
      """;

  @TempDir Path dir;
  private final List<Future<?>> setUp = new ArrayList<>();

  private static Future<?> inBackground(Callable<Manifest> party) {
    FutureTask<Manifest> task = new FutureTask<>(party);
    Thread.startVirtualThread(task);
    return task;
  }

  private List<String> invite(PortBlock ports, String replica) throws Exception {
    String coordinator = ports.nextAddress();
    Files.writeString(
        dir.resolve("e.toml"),
        ELECTION.formatted(ports.nextAddress(), ports.nextAddress(), replica, ports.nextAddress()));
    setUp.add(
        inBackground(
            () ->
                Coordinator.run(
                    dir.resolve("e.toml"),
                    dir.resolve("e"),
                    coordinator,
                    List.of(),
                    Operator.AGREEING)));
    Path invited = dir.resolve("e.coordinator/invitations.txt");
    Eventually.holds(
        "the file " + invited, () -> Files.exists(invited) || setUp.getFirst().isDone());
    return Files.readAllLines(invited);
  }

  private void joinAll(List<String> lines) throws Exception {
    Path members = Files.writeString(dir.resolve("members.csv"), "id\n1\n2\n");
    for (int p : List.of(0, 1, 2)) {
      setUp.add(
          inBackground(
              () ->
                  Participant.join(
                      Invitation.parse(lines.get(p)),
                      dir.resolve("" + p),
                      dir.resolve(p + ".key"),
                      Operator.AGREEING)));
    }
    Participant.joinAsRegistrar(
        Invitation.parse(lines.get(3)),
        dir.resolve("3"),
        MemberList.of(members),
        dir.resolve("secret"),
        Operator.AGREEING);
    for (Future<?> party : setUp) {
      party.get();
    }
  }

  @Test
  void theSameCommandRestartsANodeWithNoCoordinatorAndNoBackupDisk() throws Exception {
    try (PortBlock ports = PortBlock.reserve();
        Programs programs = new Programs(dir)) {
      String replica = ports.nextAddress();
      List<String> lines = invite(ports, replica);

      Path stick = dir.resolve("stick/my.key");
      assertHolds("Is its disk mounted?", Cli.run(1, node(lines.get(2), stick)));
      assertHolds("no backup", Cli.run(1, node(lines.get(2), dir.resolve("2.key"))));
      assertHolds("runs no node", Cli.run(1, node(lines.get(3), stick)));

      joinAll(lines);

      Path log = programs.start(Programs.quorate(List.of(), node(lines.get(2), stick)), replica);
      assertHolds(ElectionFolder.readManifest(dir.resolve("e")).idHex(), Files.readString(log));
      assertFalse(Participant.hasJoined(Invitation.parse(lines.get(1)), dir.resolve("2")));
    }
  }

  @Test
  void aBackupThatIsFirstAskedForAtARestartIsNotIgnored() throws Exception {
    try (PortBlock ports = PortBlock.reserve();
        Programs programs = new Programs(dir)) {
      String replica = ports.nextAddress();
      List<String> lines = invite(ports, replica);
      joinAll(lines);
      Path copy = dir.resolve("copy.key");
      var _ = programs.start(Programs.quorate(List.of(), node(lines.get(2), copy)), replica);
      assertEquals(-1, Files.mismatch(dir.resolve("2.key"), copy));
    }
  }

  @Test
  void aRestartWithTheBackupsDiskAwaySaysSoAndRuns() throws Exception {
    try (PortBlock ports = PortBlock.reserve();
        Programs programs = new Programs(dir)) {
      String replica = ports.nextAddress();
      List<String> lines = invite(ports, replica);
      joinAll(lines);
      Object[] command = node(lines.get(2), dir.resolve("usb/copy.key"));
      String said = Files.readString(programs.start(Programs.quorate(List.of(), command), replica));
      assertTrue(said.contains("no tested backup") && said.contains("mounted?"), said);
    }
  }

  @Test
  void theSameCommandRunsOnARebuiltMachine() throws Exception {
    try (PortBlock ports = PortBlock.reserve();
        Programs programs = new Programs(dir)) {
      String replica = ports.nextAddress();
      List<String> lines = invite(ports, replica);
      joinAll(lines);
      Files.delete(dir.resolve("2.joined"));
      Object[] command = node(lines.get(2), dir.resolve("copy.key"));
      assertHolds(
          "runs the signed election",
          Files.readString(programs.start(Programs.quorate(List.of(), command), replica)));
    }
  }

  private Object[] node(String invitation, Path backup) {
    return new Object[] {
      "node",
      invitation,
      "--election",
      dir.resolve("2"),
      "--keys",
      dir.resolve("2.key"),
      "--data",
      dir.resolve("data"),
      "--backup",
      backup,
      "--threads=1"
    };
  }

  @Test
  void nextYearsFileHasNewTimesAndCountsAndNoCards() throws Exception {
    String earlier =
        ELECTION
                .formatted("a:443", "b:443", "r:443", "r:7300")
                .replace("name = \"R\"", "name = \"R\", card = \"r.card\"")
            + """
            officer_card = "officer.card"
            section_column = "Region"
            minimum_group = 1
            section = [{ name = "North", members = 1, public = true }, { name = "Isles", members = 1 }]
            """;
    Path next = dir.resolve("next.toml");
    Object[] command = {
      "election",
      "new",
      next,
      "--like",
      Files.writeString(dir.resolve("e.toml"), earlier),
      "--opens=2091-05-01 09:00",
      "--members",
      Files.writeString(dir.resolve("m.csv"), "id,Region\n1,north\n2,North\n3,South\n")
    };

    Cli.run(1, DeskFixture.with(new Object[] {"--closes=May"}, command));
    assertFalse(Files.exists(next));
    Object[] whole = DeskFixture.with(new Object[] {"--closes=2091-05-02 09:00"}, command);
    Cli.run(0, whole);
    assertHolds("exists already", Cli.run(1, whole));

    Definition definition = ElectionFile.sketch(next);
    assertEquals(3, definition.members());
    assertEquals(Instant.parse("2091-05-02T09:00:00Z"), definition.closes());
    assertNotNull(definition.officerKey());
    assertEquals("South", definition.sections().name(1));
    assertHolds("name = 'North'\nmembers = 2\npublic = true", Files.readString(next));
    assertFalse(Files.readString(next).contains("card"));
  }

  /** B2077. */
  @Test
  void aRunOffInOneRegionKeepsThatRegionsQuestions() throws Exception {
    String earlier =
        ELECTION
                .formatted("a:443", "b:443", "r:443", "r:7300")
                .replace("questions = [\"A shed?\"]\n", "")
                .replace("members = 2", "members = 6")
            + """
            section_column = "Region"
            minimum_group = 2
            section = [{ name = "North", members = 3 }, { name = "Isles", members = 3 }]
            question = [
              { text = "A shed?" },
              { text = "A ferry?", sections = ["Isles"] },
              { text = "A fair?", sections = ["Isles", "north"] }]
            """;
    Files.writeString(dir.resolve("e.toml"), earlier);

    String notes = Cli.notesOf(() -> runOff(0, "north.toml", "1,North\n2,North\n"));
    assertHolds("question 2 is left out", notes);
    assertEquals(
        List.of("A shed?", "A fair?"), ElectionFile.sketch(dir.resolve("north.toml")).questions());

    // What only she can mend is said of a file that she can open.
    assertHolds("is too small", runOff(1, "one.toml", "1,North\n"));
    assertHolds("A fair?", Files.readString(dir.resolve("one.toml")));
  }

  private String runOff(int status, String name, String rows) {
    Path list = dir.resolve("m.csv");
    assertDoesNotThrow(() -> Files.writeString(list, "id,Region\n" + rows));
    return Cli.run(
        status,
        "election",
        "new",
        dir.resolve(name),
        "--like=" + dir.resolve("e.toml"),
        "--opens=2091-05-01 09:00",
        "--closes=2091-05-02 09:00",
        "--members=" + list);
  }

  @Test
  void aFirstStartWithNoInvitationAsksForIt() {
    for (String more : List.of("--yes", "--backup=" + dir.resolve("copy.key"))) {
      assertHolds(
          "give the invitation",
          Cli.run(
              1,
              "node",
              "--election=" + dir.resolve("election"),
              "--keys=" + dir.resolve("my.key"),
              "--data=" + dir.resolve("data"),
              more));
    }
  }
}
