package org.quorate.host;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.ElectionFolder;
import org.quorate.election.standing.ExtensionCall;
import org.quorate.election.standing.Organisation;
import org.quorate.protocol.definition.Definition;

/** The hosts' folders that release 0.7.0 left. Their script says what each operator did. */
class FrozenHostTest {
  private static final Instant NOW = Instant.parse("2030-01-01T00:00:00Z");

  @TempDir static Path dir;

  @BeforeAll
  static void unpack() throws Exception {
    String archive = "../testdata/standing-service-0.7.0/election.tar.gz";
    assertEquals(
        0, new ProcessBuilder("tar", "xzf", archive, "-C", dir.toString()).start().waitFor());
  }

  private static HostFolder host(String name) throws IOException {
    return HostFolder.open(dir.resolve(name));
  }

  private static VoteFolder vote(String host, String title) throws IOException {
    for (VoteFolder vote : host(host).votes()) {
      if (vote.request().sketch().title().equals(title)) {
        return vote;
      }
    }
    throw new AssertionError(host + " lacks " + title);
  }

  private static String statesAt(String host) throws IOException {
    List<String> states = new ArrayList<>();
    for (String title : List.of("Fence", "Shed", "Gate", "Pond", "Path", "Roof")) {
      states.add(vote(host, title).state().label());
    }
    return String.join(" ", states);
  }

  @Test
  void eachHostHasItsLineAndItsRule() throws IOException {
    List<Organisation> all = Organisation.readAll(dir.resolve("partners"));
    assertEquals(4, all.size());
    for (Organisation one : all) {
      assertEquals(one, host(one.name()).self());
    }
    Permission ruled = host("North").permissions().getFirst();
    assertEquals("Kestrel", ruled.organiser().name());
    assertEquals(
        new Permission(
            ruled.organiser(),
            100_000,
            50,
            400_000,
            10_000,
            Optional.of(new Permission.Rule(all, 2))),
        ruled);
    assertEquals(
        Optional.of(new Permission(ruled.organiser(), 500, 50, 400_000, 10_000, Optional.empty())),
        host("West").permission(ruled.organiser().key()));
  }

  @Test
  void eachVoteStandsAsItDid() throws IOException {
    assertEquals("erased running running setting_up withdrawn setting_up", statesAt("North"));
    assertEquals("counted running running declined withdrawn asked", statesAt("West"));
    assertEquals("running running running setting_up withdrawn setting_up", statesAt("East"));
    assertTrue(AuthorityKeyring.read(vote("North", "Fence").authorityKeys).secrets().isErased());
    assertFalse(AuthorityKeyring.read(vote("West", "Fence").authorityKeys).secrets().isErased());
  }

  @Test
  void aDefinitionHasItsHostsAddresses() throws IOException {
    VoteFolder shed = vote("North", "Shed");
    Definition signed = ElectionFolder.open(shed.election).manifest().definition();
    Definition asked = shed.request().preview();
    assertEquals(asked.authority(3).counter(), signed.authority(3).counter());
    assertEquals(asked.replica(4).sequencer(), signed.replica(4).sequencer());
    assertTrue(signed.replica(4).sequencer().startsWith("127.0.0.1:11904/"), signed::toString);
  }

  @Test
  void oneLaterCloseIsLoggedAndAnotherWaitsWhereItWasNotDeclined() throws IOException {
    VoteFolder shed = vote("North", "Shed");
    assertEquals(Instant.parse("2999-01-02T00:00:00Z"), shed.closes());
    assertEquals(
        Optional.of(new ExtensionCall(Instant.parse("2999-01-03T00:00:00Z"), "A longer line")),
        shed.extension().waiting(NOW));
    assertEquals(Optional.empty(), vote("South", "Shed").extension().waiting(NOW));
  }

  @Test
  void aFolderOfALaterVersionIsRefused(@TempDir Path later) throws IOException {
    Path keys = Files.copy(dir.resolve("North/host.key"), later.resolve("host.key"));
    Files.writeString(keys, Files.readString(keys).replace("host-keys/1", "host-keys/2"));
    String said = assertThrows(Exception.class, () -> HostFolder.open(later)).getMessage();
    assertTrue(said.contains("newer"), said);
  }
}
