package org.quorate.organiser.operators;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.client.addresses.AddressBook;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Notice;

class NoticeDeskTest {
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
    NoticeDesk desk = new NoticeDesk(election.electionDir(), network);

    String said = desk.publish(election.authorityKeys(1), new Notice.AddServer("127.0.0.1:8443"));
    assertTrue(said.contains("took the notice"), said);

    network.replies.replaceAll((_, _) -> refusal);
    assertThrows(
        IOException.class,
        () -> desk.publish(election.authorityKeys(1), new Notice.AddServer("127.0.0.1:8444")));
  }
}
