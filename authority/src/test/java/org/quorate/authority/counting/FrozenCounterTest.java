package org.quorate.authority.counting;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.Json;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.ElectionFolder;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.entries.LogEvent;
import org.quorate.protocol.masking.SumsCipher;

/** The counter's files that release 0.3.0 lacked. The open elections in testdata hold the rest. */
class FrozenCounterTest {
  private static final Path VECTORS = Path.of("../testdata/vectors");
  private static final String SEALED =
      "bf059d551096435f07cf9b364f4ddc4d6c64dfd92e8cf085610ac29b7d3e57a637ee8ca7";

  private final Path folder;
  private final Manifest manifest;

  FrozenCounterTest(@TempDir Path folder) throws IOException {
    this.folder = folder;
    manifest = ElectionFolder.readManifest(VECTORS.resolve("version-2/record"));
  }

  @Test
  void encryptedSumsStillOpen() throws IOException {
    Path keys = Files.copy(VECTORS.resolve("set-up/authority-keys"), folder.resolve("keys"));
    Files.setPosixFilePermissions(keys, PosixFilePermissions.fromString("rw-------"));
    SumsCipher cipher = new SumsCipher(manifest, AuthorityKeyring.read(keys).secrets());
    assertEquals("the sums", new String(cipher.decrypt(HexFormat.of().parseHex(SEALED)), US_ASCII));
  }

  /** The open elections have no count that holds a close or an opening. */
  @Test
  void aCountAsJson() {
    String frozen =
        """
        {"from":0,"to":9,"public_sums":"AQ==","private_sums":"Ag==",\
        "closing":{"size":8,"root":"Aw==","entry":"BA=="},\
        "openings":[{"position":8,"entry":"BQ=="}],"changes":[{"position":3,"entry":"Bg=="}]}""";
    Count.Stored count = Json.read(frozen.getBytes(US_ASCII), Count.Stored.class);
    assertEquals(frozen, Json.MAPPER.writeValueAsString(count));
  }

  @Test
  void packedAmendments() {
    LoggedAmendments amendments = new LoggedAmendments();
    amendments.add(3, new LogEvent.Amended(Amendment.NONE, 6));
    assertEquals(
        "0000000000000003" + "00000000" + "00000007",
        HexFormat.of().formatHex(amendments.encode()));
  }

  @Test
  void eachLeafLiesAtItsPositionAfterTheTitle() throws IOException {
    LogMemory memory = new LogMemory(folder, "head", "leaves", manifest.policy());
    memory.addLeaves(1, "b".repeat(32).getBytes(US_ASCII));
    memory.addLeaves(0, "a".repeat(32).getBytes(US_ASCII));
    assertEquals(
        "quorate/leaves/1\n" + "a".repeat(32) + "b".repeat(32),
        Files.readString(folder.resolve("leaves")));
  }
}
