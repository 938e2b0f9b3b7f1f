package org.quorate.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Notice;

class AddressAnnouncerTest {
  @Test
  void anAuthorityThatListsManyServersRefusesANoticeOnce(@TempDir Path dir) throws IOException {
    LocalElection election = LocalElection.offline(3, 4).members(5).create(dir);
    Manifest manifest = election.folder().manifest();
    List<Notice.Change> added =
        IntStream.range(9000, 9016)
            .<Notice.Change>mapToObj(port -> new Notice.AddServer("127.0.0.1:" + port))
            .toList();
    AddressBook book =
        new AddressBook(manifest.definition())
            .with(Notice.sign(manifest, 3, added, election.authorityKeys(3).secrets()));
    Response refusal = Response.text(409, "no");
    ScriptedNetwork network = new ScriptedNetwork();
    for (int r = 1; r <= 4; r++) {
      network.replies.put(book.publicPorts(r).getFirst().address(), Response.ok(book.encode()));
    }
    book.servers(3).forEach(server -> network.replies.put(server.address(), refusal));
    AddressAnnouncer desk = new AddressAnnouncer(election.electionDir(), network);

    String said =
        desk.publish(election.authorityKeys(1), new Notice.AddServer("127.0.0.1:8443"), _ -> {});
    assertTrue(said.contains("took the notice"), said);

    network.replies.replaceAll((_, _) -> refusal);
    assertThrows(
        IOException.class,
        () ->
            desk.publish(
                election.authorityKeys(1), new Notice.AddServer("127.0.0.1:8444"), _ -> {}));
  }

  @Test
  void noNoticeIsSentFromAFolderThatCannotBeWritten(@TempDir Path dir) throws IOException {
    LocalElection election = LocalElection.offline(3, 4).members(5).create(dir);
    ScriptedNetwork network = new ScriptedNetwork();
    AtomicInteger posts = new AtomicInteger();
    network.script =
        request -> {
          posts.addAndGet(request.method().equals("POST") ? 1 : 0);
          return Optional.empty();
        };
    // Modes do not stop root. A link to nowhere does, and reads as a folder with no notices.
    Path folder = Files.createSymbolicLink(dir.resolve("link"), election.electionDir());
    AddressAnnouncer desk = new AddressAnnouncer(folder, network);
    Files.delete(folder);
    Files.createSymbolicLink(folder, dir.resolve("nowhere"));
    var change = new Notice.AddServer("127.0.0.1:8443");

    String said =
        assertThrows(
                IOException.class, () -> desk.publish(election.authorityKeys(1), change, _ -> {}))
            .getMessage();

    assertEquals(0, posts.get());
    assertTrue(said.contains("nothing was changed"), said);
  }

  @Test
  void aLaterDiskErrorIsToldWithTheOutcome(@TempDir Path dir) throws IOException {
    LocalElection election = LocalElection.offline(3, 4).members(5).create(dir);
    ScriptedNetwork network = new ScriptedNetwork();
    network.script =
        request -> Optional.of(Response.text(200, "")).filter(_ -> request.method().equals("POST"));
    AddressAnnouncer desk = new AddressAnnouncer(election.electionDir(), network);
    var change = new Notice.AddServer("127.0.0.1:8443");
    var inTheWay = election.electionDir().resolve(Directory.FILE).toFile();

    String said =
        assertThrows(
                IOException.class,
                () ->
                    desk.publish(
                        election.authorityKeys(1), change, _ -> assertTrue(inTheWay.mkdir())))
            .getMessage();

    assertTrue(said.contains("7 of 7 processes took") && said.contains("could not be kept"), said);
  }
}
