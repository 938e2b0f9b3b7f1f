package org.quorate.boardclient.reading;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.PendingFile;
import org.quorate.base.testing.Eventually;
import org.quorate.election.ElectionFolder;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.net.Endpoint;
import org.quorate.net.Health;
import org.quorate.net.HttpNetwork;
import org.quorate.net.ListenOptions;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Routes;
import org.quorate.net.TlsIdentity;

@Timeout(60)
class ElectionRepairTest {
  private static final int MEMBER = 200;

  private final Path good;
  private final Path own;
  private final ElectionFolder election;
  private final List<Throwable> fatal = new CopyOnWriteArrayList<>();

  ElectionRepairTest(@TempDir Path folder) throws IOException {
    // Version 2 has tables to repair, as well as a roll.
    LocalElection local = LocalElection.offline(3, 4).version(2).members(300).create(folder);
    good = local.electionDir();
    own = copy(folder.resolve("own"));
    election = ElectionFolder.open(own);
  }

  private Path copy(Path to) throws IOException {
    for (String name : ElectionFolder.open(good).fileNames()) {
      PendingFile.replace(to.resolve(name), Files.readAllBytes(good.resolve(name)));
    }
    return to;
  }

  private static void flip(Path file, long offset) throws IOException {
    try (RandomAccessFile bytes = new RandomAccessFile(file.toFile(), "rw")) {
      bytes.seek(offset);
      int value = bytes.read();
      bytes.seek(offset);
      bytes.write(value ^ 1);
    }
  }

  private static void awaitSame(Path file, Path right) {
    Eventually.sees("no wrong byte in " + file, () -> Files.mismatch(file, right), at -> at < 0);
  }

  private void awaitSameAsGood(String... names) throws Exception {
    for (String name : names) {
      awaitSame(own.resolve(name), good.resolve(name));
    }
    assertEquals(List.of(), fatal);
  }

  @Test
  void anEntryDamagedAfterItsFirstUseIsNeverReturnedAndIsRepairedPastABadCopy(@TempDir Path other)
      throws Exception {
    byte[] key = election.rollKey(MEMBER);
    flip(own.resolve("roll"), 32 + 32 * MEMBER);
    assertThrows(IllegalStateException.class, () -> election.rollKey(MEMBER));

    flip(copy(other).resolve("roll"), 32 + 32 * (MEMBER + 1));
    try (var repair =
        new ElectionRepair(election, () -> List.of(RecordSource.folder(other)), fatal::add)) {
      assertEquals(Health.State.DAMAGED, repair.health().state());
    }
    var sources = List.of(RecordSource.folder(other), RecordSource.folder(good));
    try (var repair = new ElectionRepair(election, () -> sources, fatal::add)) {
      awaitSameAsGood("roll");
      assertArrayEquals(key, election.rollKey(MEMBER));
      assertEquals(Health.READY, repair.health());
    }
  }

  @Test
  void aRequestThatMeetsDamageIsToldToWaitUntilTheRepair() throws Exception {
    flip(own.resolve("roll"), 32 + 32 * MEMBER);
    flip(own.resolve("tables/2"), 32 + 32 * MEMBER);
    Routes routes =
        new Routes()
            .get("/roll", _ -> Response.ok(election.rollProof(MEMBER).encode()).now())
            .get(
                "/table",
                _ ->
                    CompletableFuture.supplyAsync(
                        () -> Response.ok(election.standbyEntry(2, MEMBER))));
    TlsIdentity identity = TlsIdentity.generate();
    try (Network network = HttpNetwork.node(identity, 1)) {
      var listener =
          network.listen(
              ListenOptions.peers("127.0.0.1:0", identity, 100, Set.of(identity.pin())), routes);
      Endpoint node = new Endpoint("127.0.0.1:" + listener.port(), identity.pin());
      for (String path : List.of("/roll", "/table")) {
        Response refusal = network.send(node, Request.get(path), Duration.ofSeconds(30)).join();
        assertEquals(503, refusal.status());
        assertEquals("1", refusal.headers().get("retry-after"));
        assertFalse(new String(refusal.body(), UTF_8).contains(own.toString()));
      }
      try (var _ =
          new ElectionRepair(election, () -> List.of(RecordSource.folder(good)), fatal::add)) {
        awaitSameAsGood("roll", "tables/2");
      }
      for (String path : List.of("/roll", "/table")) {
        assertEquals(
            200, network.send(node, Request.get(path), Duration.ofSeconds(30)).join().status());
      }
    }
  }

  @Test
  void theScrubFindsDamageThatNobodyLooksUp() throws Exception {
    flip(own.resolve("tables/3"), 32 + 32 * 299);
    flip(own.resolve("tables/1"), 3);
    flip(own.resolve("manifest"), 100);
    flip(own.resolve("policy"), 10);
    try (var _ =
        new ElectionRepair(election, () -> List.of(RecordSource.folder(good)), fatal::add)) {
      awaitSameAsGood("tables/3", "tables/1", "manifest", "policy");
    }
  }

  @Test
  void aFolderOfVersion3IsScrubbedAndRepairedToo(@TempDir Path other) throws Exception {
    Path sound =
        LocalElection.offline(3, 4).members(300).create(other.resolve("made")).electionDir();
    Path copy = other.resolve("copy");
    ElectionFolder.open(sound).copyTo(copy);
    ElectionFolder damaged = ElectionFolder.open(copy);
    flip(copy.resolve("roll"), 32 + 32 * MEMBER);
    assertThrows(IllegalStateException.class, () -> damaged.rollKey(MEMBER));
    flip(copy.resolve("manifest"), 100);
    Files.delete(copy.resolve("policy"));
    try (var _ =
        new ElectionRepair(damaged, () -> List.of(RecordSource.folder(sound)), fatal::add)) {
      for (String name : List.of("roll", "manifest", "policy")) {
        Eventually.holds("the file " + name, () -> Files.exists(copy.resolve(name)));
        awaitSame(copy.resolve(name), sound.resolve(name));
      }
    }
    assertEquals(List.of(), fatal);
  }

  @Test
  void aNodeStartsOnADamagedRollThatItOnceChecked() throws Exception {
    flip(own.resolve("roll"), 32 + 32 * MEMBER);
    Files.setLastModifiedTime(own.resolve("roll"), FileTime.fromMillis(0));
    assertThrows(IllegalArgumentException.class, () -> ElectionFolder.open(own));

    ElectionFolder reopened = ElectionFolder.openToRepair(own);
    assertThrows(IllegalStateException.class, () -> reopened.rollKey(MEMBER));
    try (var _ =
        new ElectionRepair(reopened, () -> List.of(RecordSource.folder(good)), fatal::add)) {
      awaitSameAsGood("roll");
    }
  }

  @Test
  void filesThatAreDeletedOrReplacedByBadCopiesAreWrittenAgain(@TempDir Path other)
      throws Exception {
    flip(copy(other).resolve("tables/1"), 32 + 32 * MEMBER);
    PendingFile.replace(own.resolve("tables/1"), Files.readAllBytes(other.resolve("tables/1")));
    List<String> deleted = List.of("manifest", "policy", "roll", "tables/2");
    for (String name : deleted) {
      Files.delete(own.resolve(name));
    }
    try (var _ =
        new ElectionRepair(election, () -> List.of(RecordSource.folder(good)), fatal::add)) {
      Eventually.holds(
          "the files " + deleted, () -> deleted.stream().map(own::resolve).allMatch(Files::exists));
      awaitSameAsGood("manifest", "policy", "roll", "tables/1", "tables/2");
      flip(own.resolve("roll"), 32 + 32 * MEMBER);
      awaitSameAsGood("roll");
    }
  }
}
