package org.quorate.election;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.group.Point;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.lab.fixture.memory.Federation;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.protocol.standby.StandbyTable;

class SetUpTest {
  private static final int MEMBERS = 150;

  @TempDir Path root;
  private LocalElection election;
  private Path dir;

  @BeforeEach
  void create() throws IOException {
    create(root, 3);
  }

  private void create(Path folder, int version) throws IOException {
    election =
        LocalElection.offline(3, 4).version(version).members(MEMBERS).questions(2).create(folder);
    dir = election.electionDir();
  }

  private void useVersion2() throws IOException {
    create(root.resolve("version-2"), 2);
  }

  private SetUp beforeAssembly() throws IOException {
    Files.delete(dir.resolve("manifest"));
    return SetUp.open(dir, Progress.NONE);
  }

  private void setEntry(String name, int member, byte[] entry) throws IOException {
    byte[] bytes = Files.readAllBytes(dir.resolve(name));
    System.arraycopy(entry, 0, bytes, 32 + 32 * member, 32);
    Files.write(dir.resolve(name), bytes);
  }

  private static void assertRefused(String cause, Executable step) {
    String message = assertThrows(IllegalArgumentException.class, step).getMessage();
    assertTrue(message.contains(cause), message);
  }

  @Test
  void everyMemberFindsHerKeyAndHerStandbyMasksUnderTheManifest() throws IOException {
    useVersion2();
    LocalElection elsewhere = LocalElection.open(root.resolve("version-2"));
    ElectionFolder folder = elsewhere.folder();
    Definition definition = folder.definition();
    for (MemberKey key :
        MemberKey.derive(definition, elsewhere.credentials().credentials(0, MEMBERS))) {
      int member = key.member();
      assertArrayEquals(key.publicKey(), folder.rollKey(member));
      assertArrayEquals(
          StandbyTable.entriesFromCredentials(definition, 2, List.of(key)),
          folder.standbyEntry(2, member));
      folder.rollProof(member).verify(folder.manifest(), member);
    }
    assertEquals(3, elsewhere.authorityKeys(3).numberIn(definition));
    assertEquals(4, elsewhere.replicaKeys(4).numberIn(definition));
    assertRefused(
        "no replica with these keys", () -> ReplicaKeyring.generate().numberIn(definition));
  }

  @Test
  void nobodySignsWhileATableIsWithheld() throws IOException {
    useVersion2();
    SetUp setUp = beforeAssembly();
    Files.delete(dir.resolve("tables/2"));
    assertRefused("from authority 2", () -> setUp.sign(election.authorityKeys(1)));
  }

  @Test
  void nobodySignsATableThatIsCutShort() throws IOException {
    useVersion2();
    SetUp setUp = beforeAssembly();
    Files.write(
        dir.resolve("tables/2"),
        Arrays.copyOf(Files.readAllBytes(dir.resolve("tables/2")), 32 * MEMBERS));
    assertRefused("Copy it again", () -> setUp.sign(election.authorityKeys(1)));
  }

  @Test
  void nobodySignsATableThatChangedOnTheWay() throws IOException {
    useVersion2();
    SetUp setUp = beforeAssembly();
    setEntry("tables/3", MEMBERS - 1, new byte[32]);
    assertRefused("not the table that authority 3", () -> setUp.sign(election.authorityKeys(1)));
  }

  @Test
  void anElectionOfVersion3HasNoTables() {
    assertEquals(List.of("manifest", "policy", "roll"), election.folder().fileNames());
    assertFalse(Files.exists(dir.resolve("tables")));
  }

  @Test
  void nobodySignsWhileAnEscrowKeyIsWithheld() throws IOException {
    SetUp setUp = beforeAssembly();
    Files.delete(dir.resolve("escrow-keys/2"));
    assertRefused("from authority 2", () -> setUp.sign(election.authorityKeys(1)));
  }

  /** The key is proven, but it is the one that authority 1 would have as number 3. */
  @Test
  void nobodySignsAnEscrowKeyThatAnotherPutInPlace() throws IOException {
    SetUp setUp = beforeAssembly();
    byte[] rollRoot = setUp.check().rollRoot();
    EscrowKeyFile.write(dir, setUp.definition(), rollRoot, 3, election.authorityKeys(1).secrets());
    assertRefused(
        "not the escrow key that authority 3", () -> setUp.sign(election.authorityKeys(2)));
  }

  @Test
  void nobodySignsARollThatChangedAfterTheAuthoritiesSawIt() throws IOException {
    SetUp setUp = beforeAssembly();
    setEntry("roll", 5, Point.BASE.encode());
    assertRefused("this definition and roll", () -> setUp.sign(election.authorityKeys(2)));
  }

  @Test
  void aStepThatIsRunAgainGivesTheSameFile() throws IOException {
    byte[] first = Files.readAllBytes(dir.resolve("escrow-keys/2"));
    Path again = beforeAssembly().publishPart(election.authorityKeys(2)).getFirst();
    assertArrayEquals(first, Files.readAllBytes(again));
  }

  @Test
  void membersAreShuffledWithinTheirBand() {
    // The regions' bands have 4, 3, 3, 2 and 2 members.
    int[] bands = {4, 0, 1, 2, 3, 0, 1, 2, 0, 3, 4, 2, 1, 0};
    Parameters parameters = Rehearsal.standard(Federation.LAYOUT, Federation.REGIONS);
    Set<Integer> placesOfOneRow = new TreeSet<>();
    for (byte seed = 0; seed < 40; seed++) {
      int[] order =
          CredentialSeed.rollOrder(new byte[] {seed}, Federation.REGIONS, row -> bands[row]);
      assertArrayEquals(bands, Arrays.stream(order).map(parameters::band).toArray());
      assertEquals(bands.length, Arrays.stream(order).distinct().count());
      placesOfOneRow.add(order[2]);
    }
    assertEquals(Set.of(4, 5, 6), placesOfOneRow);
    assertRefused(
        "too many", () -> CredentialSeed.rollOrder(new byte[1], Federation.REGIONS, _ -> 0));
  }

  @Test
  void aRollWithARepeatedKeyIsRefused() throws IOException {
    setEntry("roll", 140, election.folder().rollKey(7));
    SetUp setUp = beforeAssembly();
    assertRefused(
        "members 7 and 140 have the same key", () -> setUp.publishPart(election.authorityKeys(1)));
  }

  @Test
  void aRollWithTheIdentityIsRefused() throws IOException {
    setEntry("roll", 9, new byte[32]);
    SetUp setUp = beforeAssembly();
    assertRefused("member 9", () -> setUp.publishPart(election.authorityKeys(1)));
  }

  @Test
  void theManifestNeedsEveryAuthoritysOwnSignature() throws IOException {
    SetUp setUp = beforeAssembly();
    Files.move(
        dir.resolve("signatures/manifest-1"),
        dir.resolve("signatures/manifest-3"),
        StandardCopyOption.REPLACE_EXISTING);
    assertRefused("from authority 1", setUp::assemble);
    setUp.sign(election.authorityKeys(1));
    assertRefused("not the signature of authority 3", setUp::assemble);
    assertFalse(setUp.isFinished());
  }

  @Test
  void aFinishedElectionNoLongerChanges() throws IOException {
    SetUp setUp = SetUp.open(dir, Progress.NONE);
    byte[] id = election.folder().manifest().id();
    assertThrows(IllegalStateException.class, () -> setUp.sign(election.authorityKeys(1)));
    assertThrows(IllegalStateException.class, () -> setUp.publishRoll(election.credentials()));
    assertRefused("holds an election", () -> SetUp.define(dir, setUp.definition(), Progress.NONE));
    assertArrayEquals(id, setUp.assemble().id());
  }

  @Test
  void aNodeRefusesAChangedFileDespiteItsCache() throws IOException {
    useVersion2();
    setEntry("tables/1", 70, new byte[32]);
    Files.setLastModifiedTime(dir.resolve("tables/1"), FileTime.fromMillis(0));
    assertRefused("tables/1 does not match", () -> ElectionFolder.open(dir));
  }

  @Test
  void silentDamageIsNeverServed() throws IOException {
    FileTime modified = Files.getLastModifiedTime(dir.resolve("roll"));
    setEntry("roll", 70, new byte[32]);
    Files.setLastModifiedTime(dir.resolve("roll"), modified);

    ElectionFolder folder = ElectionFolder.open(dir);

    assertEquals(32, folder.rollKey(0).length);
    assertThrows(IllegalStateException.class, () -> folder.rollKey(70));
    assertThrows(IllegalStateException.class, () -> folder.roll().path(71));
    assertRefused("roll does not match", () -> ElectionFolder.openAndCheck(dir, Progress.NONE));
  }

  @Test
  void aDamagedCacheIsRebuilt() throws IOException {
    Path cache = ElectionFolder.cache(dir, 0);
    byte[] right = Files.readAllBytes(cache);
    Files.write(cache, Arrays.copyOf(right, right.length - 40));
    ElectionFolder folder = ElectionFolder.open(dir);
    folder.rollProof(MEMBERS - 1).verify(folder.manifest(), MEMBERS - 1);
    assertArrayEquals(right, Files.readAllBytes(cache));
  }

  @Test
  void aCopyOfThePublicFilesIsCheckedWithoutBeingChanged() throws IOException {
    Path copy = root.resolve("copy");
    election.folder().copyTo(copy);
    assertArrayEquals(
        election.folder().manifest().id(),
        ElectionFolder.openAndCheck(copy, Progress.NONE).manifest().id());
    assertFalse(Files.exists(copy.resolve(".index")));
    Files.writeString(copy.resolve("policy"), "quorum none\n");
    assertRefused("policy does not match", () -> ElectionFolder.openAndCheck(copy, Progress.NONE));
  }

  @Test
  void theRollsOrderIsAPermutationThatOnlyTheSeedGives() {
    int[] order = election.credentials().rollOrder();
    assertArrayEquals(
        IntStream.range(0, MEMBERS).toArray(), Arrays.stream(order).sorted().toArray());
    assertArrayEquals(order, LocalElection.open(root).credentials().rollOrder());
    int[] other = CredentialSeed.generate(election.folder().definition(), new byte[32]).rollOrder();
    assertFalse(Arrays.equals(order, other));
  }

  @Test
  void nobodySignsForAThresholdOfHalfOrLessButASignedElectionGoesOn(@TempDir Path other)
      throws IOException {
    LocalElection low = LocalElection.offline(4, 4).threshold(2).members(2).create(other);
    SetUp.open(low.electionDir(), Progress.NONE).requireCurrentVersion();
    SetUp draft = SetUp.define(other.resolve("draft"), low.folder().definition(), Progress.NONE);
    assertRefused("at least 3", draft::requireCurrentVersion);
  }
}
