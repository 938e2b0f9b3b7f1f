package org.quorate.desk.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.FolderDisk;
import org.quorate.desk.Staff;
import org.quorate.desk.StaffStore;
import org.quorate.desk.prepare.DeskFolder;
import org.quorate.desk.prepare.OfficeFolder;
import org.quorate.desk.prepare.VoteSummary;
import org.quorate.election.ElectionFolder;
import org.quorate.election.standing.ExtensionCall;
import org.quorate.election.standing.Organisation;
import org.quorate.operations.Outlook.Service;
import org.quorate.protocol.definition.Manifest;
import org.quorate.registrar.OpenRoll;
import org.quorate.registrar.store.Register;
import org.quorate.results.scrutiny.Scrutiny;
import org.quorate.results.scrutiny.ScrutinyFile;
import org.quorate.setup.HostedSetUp;

/** The desk of many votes that release 0.7.0 left. Its script says what the organiser did. */
class FrozenDeskTest {
  private static final Instant NOW = Instant.parse("2030-01-01T00:00:00Z");
  private static final Map<String, Path> VOTES = new HashMap<>();

  @TempDir static Path dir;

  @BeforeAll
  static void unpack() throws Exception {
    String archive = "../testdata/standing-service-0.7.0/election.tar.gz";
    assertEquals(
        0, new ProcessBuilder("tar", "xzf", archive, "-C", dir.toString()).start().waitFor());
    for (String line : Files.readAllLines(dir.resolve("names"))) {
      String[] parts = line.split("=", -1);
      VOTES.put(parts[0], dir.resolve("desk/votes").resolve(parts[1]));
    }
  }

  private static Path in(String vote, String file) {
    return VOTES.get(vote).resolve(file);
  }

  private static Manifest manifest(String vote) throws IOException {
    return ElectionFolder.readManifest(in(vote, "site"));
  }

  private static Path control(String vote) throws IOException {
    return ControlRoom.folderBeside(in(vote, "roll.secret"), manifest(vote));
  }

  @Test
  void theDeskHasItsKeyItsOrganisationsItsStaffAndItsVotes() throws IOException {
    try (DeskFolder desk = new DeskFolder(dir.resolve("desk"));
        StaffStore book = new StaffStore(DeskFolder.staffIn(desk.path()), InstantSource.system())) {
      assertEquals("Kestrel", desk.key(null).name());
      assertEquals(Organisation.readAll(dir.resolve("partners")), desk.usual.all());
      assertEquals(List.of("organiser"), book.staff().stream().map(Staff::name).toList());
      Map<String, String> votes = new TreeMap<>();
      for (String name : desk.names()) {
        VoteSummary vote = VoteSummary.of(desk, name, NOW);
        votes.put(
            vote.title(),
            vote.stage() + " " + vote.members() + " " + vote.closes().replace('T', ' '));
      }
      assertEquals(
          Map.of(
              "Fence", "IS_PUT_AWAY 6 2999-01-01 00:00",
              "Shed", "CODES_UNSENT 6 2999-01-02 00:00",
              "Gate", "CODES_UNSENT 6 2999-01-01 00:00",
              "Pond", "BEING_ASKED 6 2999-01-01 00:00",
              "Path", "IN_PREPARATION 6 2999-01-01 00:00",
              "Roof", "BEING_ASKED 6 2999-01-01 00:00"),
          votes);
      try (OfficeFolder roof = desk.open(VOTES.get("roof").getFileName().toString())) {
        assertTrue(roof.members().isPresent());
        var sent = HostedSetUp.sentRequest(roof.election).orElseThrow();
        assertEquals(desk.usual.all(), sent.organisations());
      }
    }
  }

  @Test
  void theRegisterHasEveryChange() throws IOException {
    assertHasEveryChange(in("shed", "roll.secret"), manifest("shed"));
  }

  @Test
  void soHasOneOfFormat6() throws IOException {
    Path frozen = Path.of("../testdata/register-format-6");
    Path copy = Files.copy(frozen.resolve("roll.secret"), dir.resolve("format-6.secret"));
    Files.setPosixFilePermissions(copy, PosixFilePermissions.fromString("rw-------"));
    assertHasEveryChange(copy, ElectionFolder.readManifest(frozen));
  }

  private static void assertHasEveryChange(Path secret, Manifest manifest) throws IOException {
    try (Register register = OpenRoll.offline(secret, manifest, _ -> {}).open()) {
      Map<String, String> found = new TreeMap<>();
      register.forEachMember(
          one -> {
            String code = one.index() < 0 ? "revoked" : one.index() < 6 ? "first" : "new";
            found.put(one.id(), register.nameOf(one.id()) + " " + one.email() + " " + code);
          });
      assertEquals(
          List.of(
              "Zoë 1 member1@example.org first",
              "Zoë 2 member2@example.org first",
              "Zoë 3 member3@example.org new",
              "Zoë 4 right@example.org first",
              "Zoë 5 member5@example.org first",
              "Zoë 6 member6@example.org revoked"),
          List.copyOf(found.values()));
      assertEquals(manifest.definition().spares() - 1, register.unsentSpares().cardinality());
      assertEquals("4", register.withNameLike("Dr Zoe 4").getFirst().id());
    }
  }

  @Test
  void theControlRoomHasItsHistoryItsRequestItsNoticeAndItsRehearsal() throws IOException {
    try (History history = new History(new FolderDisk(control("shed")), manifest("shed").idHex())) {
      Span last = history.since(0).getLast();
      assertEquals(Service.VOTING, last.service());
      assertEquals(2, last.ballots());
    }
    assertEquals(
        new ExtensionCall(Instant.parse("2999-01-03T00:00:00Z"), "A longer line"),
        ExtensionCall.decode(Files.readAllBytes(control("shed").resolve("extension"))));
    assertEquals(
        "Voting closes a day later.",
        Announcement.at(in("shed", "site"), manifest("shed")).orElseThrow().text());
    assertEquals(1, Rehearsal.lastIn(control("gate")).orElseThrow().figures().receipts());
  }

  @Test
  void theReportIsStillGood() throws IOException {
    byte[] file = Files.readAllBytes(dir.resolve("report.html"));
    Scrutiny report = ScrutinyFile.verify(manifest("fence"), file).report();
    assertEquals("0.7.0", report.release());
    assertEquals(5, report.proven().ballots());
    assertEquals(
        List.of(4L, 1L),
        report.proven().questions().getFirst().lines().stream().map(Scrutiny.Line::votes).toList());
    assertEquals(6, report.desk().codes().neither());
  }
}
