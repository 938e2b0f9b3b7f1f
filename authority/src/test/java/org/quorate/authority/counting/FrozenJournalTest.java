package org.quorate.authority.counting;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.authority.journal.JournalStore;
import org.quorate.base.Json;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.journal.Contents;
import org.quorate.protocol.journal.JournalKey;
import org.quorate.protocol.journal.JournalRequest;
import org.quorate.protocol.journal.Transaction;
import org.quorate.protocol.roll.Credential;
import org.quorate.protocol.roll.MemberKey;

/** The journal's formats, and a counter's file of it, as they were first written. */
class FrozenJournalTest {
  @TempDir Path data;
  private Map<?, ?> samples;
  private Manifest manifest;
  private JournalKey key;

  @BeforeEach
  void readSamples() throws IOException {
    samples =
        Json.read(
            Files.readAllBytes(Path.of("../testdata/vectors/journal/vectors.json")), Map.class);
    manifest = Manifest.decode(sample("manifest"));
    var own =
        Credential.of(manifest, manifest.definition().registrarIndex(1), sample("credential"));
    key =
        new JournalKey(
            manifest, MemberKey.derive(manifest, List.of(own)).getFirst(), sample("secret"));
  }

  private byte[] sample(String name) {
    return HexFormat.of().parseHex((String) samples.get(name));
  }

  @Test
  void aTransactionOpens() {
    Contents contents = Transaction.claimed(sample("transaction")).open(key);

    assertEquals("for tests only", new String(contents.lines(), UTF_8));
    assertEquals(new Amendment(1, 5), Amendment.claimed(contents.entries().getFirst()));
    assertEquals(List.of(new Amendment(2, Amendment.NONE)), contents.refused());
  }

  @Test
  void theRequestWritesTheSameFile() throws IOException {
    var append =
        (JournalRequest.Append) JournalRequest.decode(key.author(), 1, false, sample("append"));
    try (JournalStore store = new JournalStore(manifest, data, 1)) {
      store.answer(new JournalRequest.Claim(append.claim()));
      store.answer(append);
    }
    assertArrayEquals(sample("file"), Files.readAllBytes(data.resolve("journals/registrar-1")));
  }

  @Test
  void theFileGivesTheSameReply() throws IOException {
    Files.write(
        Files.createDirectory(data.resolve("journals")).resolve("registrar-1"), sample("file"));
    try (JournalStore store = new JournalStore(manifest, data, 1)) {
      assertArrayEquals(sample("reply"), store.answer(new JournalRequest.Read(2)).encode());
    }
  }
}
