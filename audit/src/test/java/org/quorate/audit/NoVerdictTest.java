package org.quorate.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.boardclient.reading.RecordSource;

/** A valid record that cannot be read gets no report. It is never called invalid. */
class NoVerdictTest {
  private static Path valid;

  @BeforeAll
  static void setUp(@TempDir Path dir) throws IOException {
    TestElection test = new TestElection(dir.resolve("secrets"), 5);
    valid = test.write(dir.resolve("record"), test.wholeLog(test.ballots(0, 5)));
  }

  private static RecordSource failing(String files, IOException failure) {
    return (path, offset) -> {
      if (path.startsWith(files)) {
        throw failure;
      }
      return RecordSource.folder(valid).open(path, offset);
    };
  }

  private static void assertNoVerdict(PublicRecord record) {
    try (record) {
      assertThrows(IOException.class, new Audit(record)::run);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"manifest", "checkpoint", "policy", "roll", "tile/0", "tile/entries"})
  void oneReplicaLacksAFileAndTheOthersAreBusy(String files) {
    assertNoVerdict(
        PublicRecord.of(
            List.of(
                failing(files, new NoSuchFileException(files)),
                failing(files, new IOException("503")),
                failing(files, new IOException("503")))));
  }

  @Test
  void everyReplicaSaysThatItLacksAFile() {
    RecordSource one = failing("tile/entries", new NoSuchFileException("it"));
    RecordSource other = failing("tile/entries", new NoSuchFileException("it"));
    assertNoVerdict(PublicRecord.of(List.of(one, other)));
  }

  /** As one stale server behind a load balancer does. */
  @ParameterizedTest
  @ValueSource(strings = {"manifest", "checkpoint", "policy", "roll", "tile/0", "tile/entries"})
  void theHostAnswers404Once(String files) throws IOException {
    try (Host host = new Host(valid)) {
      AtomicBoolean strayed = new AtomicBoolean();
      host.quirk =
          (asked, file) ->
              valid.relativize(file).toString().startsWith(files)
                  && !strayed.getAndSet(true)
                  && Host.send(asked, 404, new byte[1]);
      try (PublicRecord record = PublicRecord.at(host.address().toString())) {
        // It asks for some files twice.
        assertTrue(new Audit(record).run().ok());
      } catch (IOException noVerdict) {
        assertTrue(String.valueOf(noVerdict.getMessage()).contains(files), noVerdict::toString);
      }
      assertTrue(strayed.get());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"manifest", "checkpoint", "policy", "roll", "tile/0", "tile/entries"})
  void theHostSendsAWebPageInAFilesPlace(String files) throws IOException {
    try (Host host = new Host(valid)) {
      byte[] page = "\n<!DOCTYPE html><title>Back soon</title>".getBytes(UTF_8);
      host.quirk = (asked, file) -> file.toString().contains(files) && Host.send(asked, 200, page);
      assertNoVerdict(PublicRecord.at(host.address().toString()));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"manifest", "roll", "tile/entries"})
  void theConnectionIsCutInTheMiddleOfAFile(String files) throws IOException {
    try (Host host = new Host(valid)) {
      host.quirk =
          (asked, file) -> {
            if (!file.toString().contains(files) || !Files.exists(file)) {
              return false;
            }
            byte[] whole = Files.readAllBytes(file);
            asked.sendResponseHeaders(200, whole.length);
            asked.getResponseBody().write(whole, 0, whole.length / 2);
            asked.getResponseBody().flush();
            throw new IOException("cut");
          };
      assertNoVerdict(PublicRecord.at(host.address().toString()));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"manifest", "checkpoint", "policy", "roll", "tile/0", "tile/entries"})
  void anAnswerThatStatesNoLengthIsCut(String files) throws IOException {
    try (LengthlessHost host = new LengthlessHost(valid)) {
      host.cut = files;
      assertNoVerdict(PublicRecord.at(host.address().toString()));
      host.inTheHeaders = true;
      assertNoVerdict(PublicRecord.at(host.address().toString()));
    }
  }

  /** As a router does that has lost its back end. */
  @ParameterizedTest
  @ValueSource(strings = {"manifest", "checkpoint", "policy", "roll", "tile/0", "tile/entries"})
  void theHostBeginsToAnswerEverythingWith404(String from) throws IOException {
    try (Host host = new Host(valid)) {
      AtomicBoolean gone = new AtomicBoolean();
      host.quirk =
          (asked, file) -> {
            gone.compareAndSet(false, valid.relativize(file).toString().startsWith(from));
            return gone.get() && Host.send(asked, 404, new byte[1]);
          };
      assertNoVerdict(PublicRecord.at(host.address().toString()));
    }
  }
}
