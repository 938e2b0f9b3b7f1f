package org.quorate.registrar;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.election.ElectionFolder;
import org.quorate.election.Progress;
import org.quorate.election.SetUp;
import org.quorate.election.SigningRecord;
import org.quorate.memberlist.MemberList;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.registrar.changes.AmendmentRequest;
import org.quorate.registrar.issue.PublishedIds;
import org.quorate.registrar.issue.Registrar;
import org.quorate.registrar.migration.SecondCodes;
import org.quorate.registrar.store.Database;
import org.quorate.registrar.store.Register;
import org.quorate.registrar.store.RegisterFormat;
import org.quorate.registrar.store.RegisterTables;
import org.quorate.registrar.store.RegisterTurns;

/** Each step of a set-up with two registrars writes the frozen bytes again. */
class FrozenRegistrarTest {
  private static final Path FROZEN = Path.of("../testdata/vectors/registrars");

  private final Path folder;
  private final Path election;

  FrozenRegistrarTest(@TempDir Path folder) throws IOException {
    this.folder = folder;
    election = folder.resolve("election");
    try (Stream<Path> all = Files.walk(FROZEN)) {
      for (Path file : all.skip(1).toList()) {
        Path copy = Files.copy(file, folder.resolve(FROZEN.relativize(file)));
        Files.setPosixFilePermissions(copy, PosixFilePermissions.fromString("rwx------"));
      }
    }
  }

  private interface Step {
    void run() throws IOException;
  }

  private void assertWrites(List<String> files, Step step) throws IOException {
    for (String file : files) {
      Files.deleteIfExists(folder.resolve(file));
    }
    step.run();
    for (String file : files) {
      assertFrozen(file, folder.resolve(file));
    }
  }

  private static void assertFrozen(String sample, Path written) throws IOException {
    assertEquals(
        Files.readString(FROZEN.resolve(sample), ISO_8859_1),
        Files.readString(written, ISO_8859_1),
        sample);
  }

  /** Another release of SQLite may lay the same rows out otherwise. */
  private void assertSameTables(String sample, Path written) throws IOException {
    assertEquals(rowsOf(folder.resolve(sample)), rowsOf(written));
  }

  private static List<String> rowsOf(Path file) throws IOException {
    try (Database register = new Database(file)) {
      register.run("CREATE VIRTUAL TABLE temp.words USING fts5vocab(main, terms, instance)");
      return register.list(
          "SELECT line FROM head UNION ALL SELECT line FROM spares UNION ALL SELECT line FROM members"
              + " UNION ALL SELECT line FROM journal UNION ALL SELECT term || ' ' || doc FROM words",
          row -> row.getString(1));
    }
  }

  private Registrar first() throws IOException {
    return new Registrar(
        MemberList.of(folder.resolve("members.csv")),
        election,
        folder.resolve("secret-1"),
        Progress.NONE);
  }

  @Test
  void theRollAndTheManifest() throws IOException {
    Files.delete(election.resolve("manifest"));
    assertWrites(
        List.of("secret-1.ids"),
        () -> PublishedIds.beside(first().secret()).write(first().list(), Progress.NONE));
    assertWrites(
        List.of(
            "secret-1.other",
            "election/registrars/commitment-1",
            "election/registrars/half-1",
            "election/roll"),
        () -> first().publishRoll(1));
    SetUp setUp = SetUp.open(election, Progress.NONE);
    Files.createFile(folder.resolve("keys"));
    assertWrites(
        List.of("keys.signed/" + HexFormat.of().formatHex(setUp.definition().hash())),
        () -> SigningRecord.claim(folder.resolve("keys"), setUp.check()));
    assertWrites(List.of("election/manifest", "election/policy"), setUp::assemble);
  }

  @Test
  void theCodesTheRegisterAndARequestToTheSecondRegistrar() throws IOException {
    URI site = URI.create("https://vote.example.org/");
    assertWrites(List.of("codes.csv"), () -> first().issueCodes(site, folder.resolve("codes.csv")));
    Manifest manifest = ElectionFolder.readManifest(election);
    try (Register register = OpenRoll.offline(first().secret(), manifest, _ -> {}).open()) {
      var replace = new Register.Change(register.find("007").orElseThrow(), 3);
      var revoke = new Register.Change(register.find("3").orElseThrow(), Amendment.NONE);
      register.file.locally(
          () -> {
            register.begin(List.of(replace, revoke));
            register.correct(List.of(replace.holder()));
            register.logged(List.of(replace));
            register.refused(List.of(revoke));
            register.handing(List.of(register.find("007").orElseThrow()));
            register.file.tables().eraseSpare(3);
          });

      var request =
          new AmendmentRequest(
              "007",
              replace.amendment(),
              replace
                  .amendment()
                  .sign(
                      manifest,
                      MemberKey.derive(
                              manifest,
                              List.of(RegisterFormat.key(register.file.tables().head, manifest)))
                          .getFirst()));
      assertWrites(
          List.of("request"),
          () -> AmendmentRequest.write(folder.resolve("request"), List.of(request)));
    }
    assertSameTables("register-of-format-5", first().secret());
    assertEquals(3, indexOf("007", "register-of-format-5", manifest));
    assertEquals(3, indexOf("007", "register-of-format-4", manifest));

    assertEquals(3, indexOf("007", "register", manifest));
    assertEquals(3, indexOf("007", "register-of-format-2", manifest));
    assertEquals(2, indexOf("007", "register-of-format-1", manifest));
    var requests = AmendmentRequest.read(folder.resolve("request"), ElectionFolder.open(election));
    assertEquals(new Amendment(2, 3), requests.get("007").amendment());
  }

  @Test
  void aNewId() throws IOException {
    Manifest manifest = ElectionFolder.readManifest(election);
    Path file = folder.resolve("register");
    try (Register register = OpenRoll.offline(file, manifest, _ -> {}).open()) {
      register.file.locally(
          () -> {
            register.rename("007", "N7");
            register.begin(List.of(new Register.Change(register.find("N7").orElseThrow(), 4)));
          });
    }
    assertEquals(3, indexOf("N7", "register-renamed", manifest));
    assertEquals(Amendment.NONE, indexOf("007", "register-renamed", manifest));
    assertSameTables("register-renamed", file);
  }

  @Test
  void aChangeThatAnEarlierFormatBeganKeepsItsSignature() throws IOException {
    Path file = folder.resolve("register-of-format-2");
    Files.write(file, Files.readAllLines(file).subList(0, 7));
    Manifest manifest = ElectionFolder.readManifest(election);
    var requests = AmendmentRequest.read(folder.resolve("request"), ElectionFolder.open(election));
    try (Register register = OpenRoll.offline(file, manifest, _ -> {}).open()) {
      assertArrayEquals(
          requests.get("007").signature(),
          register.signer.signature(register.journal().pending().get("007")));
    }
  }

  @Test
  void aMemberWhomFormat4MissedAndAddedAgainIsReportedUntilOneCodeIsRevoked() throws IOException {
    try (Register register = toMend().open()) {
      MemberRow first = register.find("3 (first code)").orElseThrow();
      assertEquals(3, register.find("3").orElseThrow().index());
      assertTrue(register.search("first code", 9).members().contains(first));
      OpenRoll.assertHolds("3 (first code)", SecondCodes.twinsIn(register));
      var revoke = List.of(new Register.Change(first, Amendment.NONE));
      register.file.locally(
          () -> {
            register.begin(revoke);
            register.logged(revoke);
          });
      assertEquals(List.of(), SecondCodes.twinsIn(register));
    }
  }

  @Test
  void aCorrectionThatFormat4HidHoldsAndNoEarlierRequestUndoesIt() throws IOException {
    try (Register register = toMend().open()) {
      register.file.locally(
          () -> register.refused(List.copyOf(register.journal().pending().values())));
      MemberRow zoe = register.find("007").orElseThrow();
      assertEquals("corrected@example.org", zoe.email());
      var waiting = register.journal().proposals();
      assertEquals(Optional.empty(), waiting.get("007").appliedTo(zoe));
      assertEquals(
          "asked@example.org",
          waiting.get("12").requireAppliedTo(register.find("12").orElseThrow()).email());
    }
  }

  private RegisterTurns toMend() throws IOException {
    return OpenRoll.offline(
        folder.resolve("register-to-mend"), ElectionFolder.readManifest(election), _ -> {});
  }

  private int indexOf(String id, String file, Manifest manifest) throws IOException {
    try (Register register = OpenRoll.offline(folder.resolve(file), manifest, _ -> {}).open()) {
      return register.find(id).orElseThrow().index();
    }
  }

  @Test
  void aTransactionThatFailsLeavesNothing() throws IOException {
    var turns =
        OpenRoll.offline(
            folder.resolve("register"), ElectionFolder.readManifest(election), _ -> {});
    try (Register register = turns.open()) {
      var replace = new Register.Change(register.find("007").orElseThrow(), 4);
      assertThrows(
          NullPointerException.class,
          () -> register.file.locally(() -> register.begin(Arrays.asList(replace, null))));
    }
    try (Register register = turns.open()) {
      assertEquals(Map.of(), register.journal().pending());
    }
  }

  @Test
  void anAddressThatAnEarlierReleaseCorrectedInTheCodesIsDropped() throws IOException {
    Files.move(folder.resolve("addresses-of-0.5.0"), folder.resolve("mail.addresses"));
    List<String> notes = new ArrayList<>();
    var turns =
        OpenRoll.offline(
            folder.resolve("register"), ElectionFolder.readManifest(election), notes::add);
    try (Register register = turns.open()) {
      assertEquals(Set.of("007"), register.journal().doubted().keySet());
      assertEquals("", register.find("007").orElseThrow().email());
    }
    assertTrue(notes.getFirst().contains("\"007\""), notes.toString());
  }

  @ParameterizedTest
  @ValueSource(strings = {"version-2", "version-2-release-0.4.0", "version-2-release-0.5.0"})
  void eachReleasesRegisterKeepsItsMembersCodesAndSpares(String release, @TempDir Path old)
      throws Exception {
    String archive = "../testdata/" + release + "/election.tar.gz";
    assertEquals(
        0, new ProcessBuilder("tar", "xzf", archive, "-C", old.toString()).start().waitFor());
    Path file = named(old, "roll.secret");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    Map<String, String> members = new HashMap<>();
    Map<Integer, String> spares = new HashMap<>();
    for (String line : Files.readAllLines(file)) {
      String[] fields = line.split("\t", -1);
      switch (fields[0]) {
        case "member" -> members.put(fields[2], fields[1] + fields[3] + fields[4]);
        case "held", "logged" ->
            members.put(fields[2], fields[fields.length - 2] + fields[3] + fields[4]);
        case "spare" -> spares.put(Integer.valueOf(fields[1]), fields[2]);
        default -> {}
      }
    }
    spares.values().removeIf(secret -> secret.startsWith("-"));
    Manifest manifest = Manifest.decode(Files.readAllBytes(named(old, "manifest")));
    try (Register register = OpenRoll.offline(file, manifest, _ -> {}).open()) {
      Map<String, String> found = new HashMap<>();
      register.forEachMember(
          one -> found.put(one.id(), one.index() + register.nameOf(one.id()) + one.email()));
      assertEquals(members, found);
      assertEquals(spares.size(), register.unsentSpares().cardinality());
      for (var spare : spares.entrySet()) {
        assertEquals(
            spare.getValue(), HexFormat.of().formatHex(register.spare(spare.getKey()).secret()));
      }
    }
    // Release 0.6.0 can still finish the voting.
    try (Database migrated = new Database(file)) {
      assertEquals(RegisterTables.UNSTORED_VERSION, migrated.number("PRAGMA user_version"));
    }
    OpenRoll.assertRefused("0.6.0", () -> OpenRoll.offline(file, manifest, _ -> {}).openToAmend());
  }

  private static Path named(Path folder, String name) throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      return all.filter(file -> file.endsWith(name)).findFirst().orElseThrow();
    }
  }
}
