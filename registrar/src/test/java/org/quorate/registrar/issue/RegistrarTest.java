package org.quorate.registrar.issue;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.ElectionFolder;
import org.quorate.election.Progress;
import org.quorate.election.SetUp;
import org.quorate.election.SigningRecord;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.memberlist.MemberList;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.roll.Credential;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.registrar.OpenRoll;

class RegistrarTest {
  private static final int MEMBERS = 40;
  private static final URI SITE = URI.create("https://vote.example.org/");

  @TempDir Path dir;
  private LocalElection parties;
  private Definition definition;
  private Registrar registrar;
  private Path codes;
  private final List<String> rows = new ArrayList<>();

  @BeforeEach
  void define() throws IOException {
    parties =
        LocalElection.offline(2, 4).members(MEMBERS).questions(1).create(dir.resolve("parties"));
    definition = parties.folder().definition();
    SetUp.define(dir.resolve("election"), definition, Progress.NONE);
    rows.add("member_id,name,email");
    rows.add("+1,=1+1,@x");
    IntStream.range(1, MEMBERS).forEach(i -> rows.add("00" + i + ",Member " + i + ","));
    MemberList list = MemberList.of(Files.write(dir.resolve("members.csv"), rows));
    registrar = new Registrar(list, dir.resolve("election"), dir.resolve("secret"), Progress.NONE);
    codes = dir.resolve("codes.csv");
  }

  private void finishSetUp() throws IOException {
    SetUp setUp = SetUp.open(registrar.election(), Progress.NONE);
    List<AuthorityKeyring> authorities =
        List.of(parties.authorityKeys(1), parties.authorityKeys(2));
    for (AuthorityKeyring keys : authorities) {
      setUp.publishPart(keys);
    }
    for (AuthorityKeyring keys : authorities) {
      setUp.sign(keys);
    }
    setUp.assemble();
  }

  @Test
  void eachMemberGetsACodeOfHerOwnThatIsOnTheRoll() throws IOException {
    registrar.publishRoll(0);
    finishSetUp();
    registrar.issueCodes(SITE, codes);

    String text = Files.readString(codes);
    assertEquals('\uFEFF', text.charAt(0));
    List<CSVRecord> letters = CSVParser.parse(text.substring(1), CSVFormat.RFC4180).getRecords();
    assertEquals(
        List.of("member_id", "name", "email", "code", "link", "address_check"),
        letters.getFirst().toList());
    assertEquals(List.of("'+1", "'=1+1", "'@x"), letters.get(1).toList().subList(0, 3));
    assertEquals("001", letters.get(2).get(0));

    ElectionFolder folder = ElectionFolder.open(registrar.election());
    List<Integer> places = new ArrayList<>();
    for (CSVRecord letter : letters.subList(1, letters.size())) {
      assertEquals(SITE + "#" + letter.get(3), letter.get(4));
      MemberKey key =
          MemberKey.derive(definition, List.of(Credential.parse(folder.manifest(), letter.get(3))))
              .getFirst();
      assertArrayEquals(folder.rollKey(key.member()), key.publicKey());
      places.add(key.member());
    }
    List<Integer> listOrder = IntStream.range(0, MEMBERS).boxed().toList();
    assertEquals(listOrder, places.stream().sorted().toList());
    assertNotEquals(listOrder, places);
    assertFalse(Files.exists(registrar.secret()));
    Path again = dir.resolve("again.csv");
    String message =
        assertThrows(IllegalStateException.class, () -> registrar.issueCodes(SITE, again))
            .getMessage();
    assertTrue(message.contains("issued already"), message);
    assertEquals("rw-------", PosixFilePermissions.toString(Files.getPosixFilePermissions(codes)));
  }

  @Test
  void aSecretThatOthersCanReadIsRefusedBeforeAndAfterTheCodesAreIssued() throws IOException {
    parties = LocalElection.offline(2, 4).members(MEMBERS).spares(2).create(dir.resolve("others"));
    Path amendable = dir.resolve("amendable");
    SetUp.define(amendable, parties.folder().definition(), Progress.NONE);
    registrar = new Registrar(registrar.list(), amendable, registrar.secret(), Progress.NONE);
    registrar.publishRoll(0);
    assertRefusedWhileShared(() -> registrar.publishRoll(0));
    finishSetUp();
    assertRefusedWhileShared(() -> registrar.issueCodes(SITE, codes));
    assertFalse(Files.exists(codes));

    registrar.issueCodes(SITE, codes);
    Manifest manifest = ElectionFolder.open(registrar.election()).manifest();
    assertRefusedWhileShared(
        () -> OpenRoll.offline(registrar.secret(), manifest, _ -> {}).open().close());
    OpenRoll.offline(registrar.secret(), manifest, _ -> {}).open().close();
  }

  private void assertRefusedWhileShared(Executable use) throws IOException {
    for (String mode : List.of("rw-r-----", "rw----r--")) {
      Files.setPosixFilePermissions(registrar.secret(), PosixFilePermissions.fromString(mode));
      String message = assertThrows(IllegalArgumentException.class, use).getMessage();
      assertTrue(message.endsWith("chmod 600 " + registrar.secret()), message);
    }
    Files.setPosixFilePermissions(registrar.secret(), PosixFilePermissions.fromString("rw-------"));
  }

  private List<List<String>> issue() throws IOException {
    Files.write(registrar.list().file(), rows);
    Files.deleteIfExists(codes);
    registrar.issueCodes(SITE, codes);
    assertTrue(Files.readString(codes).startsWith("\uFEFFmember_id,\"name\""));
    return CSVParser.parse(Files.readString(codes), CSVFormat.RFC4180).stream()
        .map(CSVRecord::toList)
        .toList();
  }

  @Test
  void everyColumnAndEveryAddressReachesTheMailer() throws IOException {
    registrar.publishRoll(0);
    finishSetUp();
    rows.set(0, "member_id,First name,Last name,Courriel,Street,Code,,");
    rows.set(1, "+1,Zoë,Ng,+tag@example.org,1 Mill Lane,=A1,cy");
    rows.set(2, "001,Al,,Al <mailto:al@example.org>");
    rows.set(3, "002,Cy,,=cmd|x!a1@example.org");
    List<List<String>> file = issue();
    assertEquals(
        List.of("First name", "Last name", "Street", "Code 2", "column 7", "address_check"),
        file.get(0).subList(5, file.get(0).size()));
    assertEquals(List.of("Zoë Ng", "+tag@example.org"), file.get(1).subList(1, 3));
    assertEquals(List.of("Zoë", "Ng", "1 Mill Lane", "'=A1", "cy"), file.get(1).subList(5, 10));
    assertEquals("al@example.org", file.get(2).get(2));
    assertEquals("<=cmd|x!a1@example.org>", file.get(3).get(2));
  }

  @Test
  void aListSortedAnewGivesEachMemberTheSameCode() throws IOException {
    registrar.publishRoll(0);
    finishSetUp();
    Path backup = Files.copy(registrar.secret(), dir.resolve("backup"));
    Collections.reverse(rows.subList(1, rows.size()));
    Set<List<String>> sorted = Set.copyOf(issue());

    Files.move(backup, registrar.secret());
    Collections.reverse(rows.subList(1, rows.size()));
    assertEquals(Set.copyOf(issue()), sorted);
  }

  @Test
  void aRollMadeWithADoubtfulRowStillGetsItsCodes() throws IOException {
    rows.set(MEMBERS, "Number of members,39,");
    Path file = Files.write(registrar.list().file(), rows);
    MemberList kept =
        new MemberList(file, StandardCharsets.UTF_8, "", "", "", Set.of(MEMBERS + 1L));
    new Registrar(kept, registrar.election(), registrar.secret(), Progress.NONE).publishRoll(0);
    finishSetUp();
    assertEquals(MEMBERS + 1, issue().size());
  }

  @Test
  void noCodeGoesOutBeforeTheManifestIsSigned() throws IOException {
    registrar.publishRoll(0);
    assertThrows(IllegalStateException.class, () -> registrar.issueCodes(SITE, codes));
    assertNothingIssued();
  }

  @Test
  void noCodeGoesOutIfSomeoneSwappedTheRoll() throws IOException {
    registrar.publishRoll(0);
    Files.write(
        registrar.election().resolve("roll"), Files.readAllBytes(parties.folder().file("roll")));
    finishSetUp();
    assertThrows(IllegalArgumentException.class, () -> registrar.issueCodes(SITE, codes));
    assertNothingIssued();
  }

  @Test
  void namesMayBeCorrectedButIdsMayNotChange() throws IOException {
    registrar.publishRoll(0);
    finishSetUp();
    rows.set(2, "999,Member 1,");
    Files.write(registrar.list().file(), rows);
    String message =
        assertThrows(IllegalArgumentException.class, () -> registrar.issueCodes(SITE, codes))
            .getMessage();
    assertTrue(message.contains("line 3: \"999\" is new\n  \"001\" is missing"), message);
    assertNothingIssued();

    rows.set(2, "001,Corrected,");
    Files.write(registrar.list().file(), rows);
    registrar.issueCodes(SITE, codes);
    assertTrue(Files.readString(codes).contains("Corrected"));
  }

  @Test
  void codesGoNeitherToAnOpenLinkNorIntoThePublicFolder() throws IOException {
    registrar.publishRoll(0);
    finishSetUp();
    assertThrows(
        IllegalArgumentException.class,
        () -> registrar.issueCodes(URI.create("http://vote.example.org/"), codes));
    assertThrows(
        IllegalArgumentException.class,
        () -> registrar.issueCodes(SITE, registrar.election().resolve("codes.csv")));
    assertNothingIssued();
  }

  @Test
  void publishingAgainGivesTheSameRoll() throws IOException {
    registrar.publishRoll(0);
    byte[] roll = Files.readAllBytes(registrar.election().resolve("roll"));
    registrar.publishRoll(0);
    assertArrayEquals(roll, Files.readAllBytes(registrar.election().resolve("roll")));
    Files.delete(registrar.secret());
    assertThrows(IllegalStateException.class, () -> registrar.publishRoll(0));
  }

  @Test
  void runningTheWholeSetUpAgainGivesTheSameElection() throws IOException {
    registrar.publishRoll(0);
    finishSetUp();
    String first = ElectionFolder.readManifest(registrar.election()).idHex();

    Path again = dir.resolve("again");
    SetUp.define(again, definition, Progress.NONE);
    registrar = new Registrar(registrar.list(), again, registrar.secret(), Progress.NONE);
    registrar.publishRoll(0);
    finishSetUp();
    assertEquals(first, ElectionFolder.readManifest(again).idHex());
  }

  @Test
  void aListOfAnotherSizeIsRefused() throws IOException {
    Files.write(registrar.list().file(), rows.subList(0, MEMBERS));
    String message =
        assertThrows(IllegalArgumentException.class, () -> registrar.publishRoll(0)).getMessage();
    assertTrue(message.contains("has 39 members, but the election is defined for 40"), message);
  }

  @Test
  void anAuthoritySignsOneRollForOneDefinition() throws IOException {
    registrar.publishRoll(0);
    finishSetUp();
    Manifest.Draft first = SetUp.open(parties.electionDir(), Progress.NONE).check();
    Manifest.Draft second = SetUp.open(registrar.election(), Progress.NONE).check();
    Path keys = parties.authorityKeyFile(1);

    assertTrue(SigningRecord.claim(keys, first));
    assertFalse(SigningRecord.claim(keys, first));

    assertThrows(IllegalStateException.class, () -> SigningRecord.claim(keys, second));
  }

  private void assertNothingIssued() {
    assertFalse(Files.exists(codes));
    assertTrue(Files.exists(registrar.secret()));
  }
}
