package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.ElectionFolder;
import org.quorate.election.HexFields;
import org.quorate.election.SigningRecord;
import org.quorate.lab.fixture.Cli;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.protocol.definition.Definition;

/** An authority whose keys serve two elections must not ruin one by tidying up after the other. */
@Timeout(60)
class ReusedKeysTest {
  private static final String OTHER = "ab".repeat(32);
  private static final String THIRD = "cd".repeat(32);

  @TempDir Path dir;
  private Path folder;
  private Path keys;
  private Path data;

  @BeforeEach
  void makeElection() throws IOException {
    LocalElection election = LocalElection.offline(2, 4).members(3).create(dir.resolve("made"));
    folder = election.electionDir();
    keys = election.authorityKeyFile(1);
    data = Files.createDirectory(dir.resolve("data"));
  }

  @Test
  void eraseRefusesUntilEveryOtherSignedElectionIsNamed() throws IOException {
    signedByRelease020(OTHER);
    signedByRelease020(THIRD);
    assertTrue(erase(1, keys).contains(OTHER.substring(0, 16)));
    String left = erase(1, keys, "--finished=" + OTHER);
    assertTrue(left.contains(THIRD.substring(0, 16)), left);
    assertTrue(erase(1, keys, "--finished=" + OTHER, "--abandoned=cd").contains("names no"));
    assertFalse(erased());

    erase(0, keys, "--finished=" + OTHER, "--abandoned=" + THIRD.substring(0, 16));
    assertTrue(erased());
  }

  @Test
  void eraseFindsTheRecordThroughALinkAndOtherElectionsInTheDataFolder() throws IOException {
    signedByRelease020(OTHER);
    Files.writeString(data.resolve("sums-0123456789abcdef"), "another election's");
    String refusal = erase(1, Files.createSymbolicLink(dir.resolve("link.key"), keys));
    assertTrue(refusal.contains(OTHER.substring(0, 16)), refusal);
    assertTrue(refusal.contains("0123456789abcdef"), refusal);
    assertFalse(erased());
  }

  @Test
  void eraseKnowsOfAnElectionThatWasSignedThroughALink() throws IOException {
    Path real = keys;
    keys = Files.createSymbolicLink(dir.resolve("link.key"), real);
    sign();
    Definition another =
        LocalElection.offline(2, 4).members(3).create(dir.resolve("other")).folder().definition();
    assertEquals(1, SigningRecord.others(real, another).size());
    assertTrue(erase(0, real).contains("Now destroy its backups"));
  }

  @Test
  void eraseCanBeRepeatedForASecondDataFolder() throws IOException {
    erase(0, keys);
    data = Files.createDirectory(dir.resolve("counter"));
    String id = ElectionFolder.readManifest(folder).idHex();
    Path sums = Files.writeString(data.resolve("sums-" + id.substring(0, 16)), "sums");
    erase(0, keys);
    assertFalse(Files.exists(sums));
  }

  @Test
  void aCopyWithNoRecordIsErasedButTheBackupsAreNotCondemned() throws IOException {
    assertTrue(erase(0, Files.copy(keys, dir.resolve("copy.key"))).contains("Keep the backups"));
    sign();
    assertTrue(erase(0, keys).contains("Now destroy its backups"));
  }

  @Test
  void signWarnsOfKeysThatHaveSignedAnotherElection() throws IOException {
    assertFalse(sign().contains("WARNING"));
    signedByRelease020(OTHER);
    String output = sign();
    assertTrue(output.contains("WARNING") && output.contains(OTHER.substring(0, 16)), output);
  }

  private void signedByRelease020(String fingerprint) throws IOException {
    Path file = Path.of(keys + ".signed").resolve(fingerprint);
    new HexFields("signing-record").put("draft", new byte[32]).writeSecret(file);
  }

  /** Signs as if the manifest had not been assembled yet. */
  private String sign() throws IOException {
    Path aside = Files.move(folder.resolve("manifest"), dir.resolve("aside"));
    String output = Cli.run(0, "election", "sign", "--election", folder, "--keys", keys, "--yes");
    Files.move(aside, folder.resolve("manifest"));
    return output;
  }

  private String erase(int status, Path keyFile, String... more) {
    Stream<String> words =
        Stream.of(
            "authority",
            "erase",
            "--force",
            "--election=" + folder,
            "--keys=" + keyFile,
            "--data=" + data);
    return Cli.run(status, Stream.concat(words, Stream.of(more)).toArray());
  }

  private boolean erased() throws IOException {
    return AuthorityKeyring.read(keys).secrets().isErased();
  }
}
