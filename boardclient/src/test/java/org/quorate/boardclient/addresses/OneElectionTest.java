package org.quorate.boardclient.addresses;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.net.Endpoint;
import org.quorate.net.HttpNetwork;
import org.quorate.net.ListenOptions;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Routes;
import org.quorate.net.TlsIdentity;
import org.quorate.protocol.definition.Manifest;

class OneElectionTest {
  private static final Duration LONG = Duration.ofMinutes(1);

  @TempDir Path dir;

  private Manifest election(int members) throws IOException {
    return LocalElection.offline(3, 4)
        .members(members)
        .create(dir.resolve("of-" + members))
        .folder()
        .manifest();
  }

  private static Directory network(Manifest manifest) {
    return Directory.of(HttpNetwork.client(1), manifest, new AddressBook(manifest.definition()));
  }

  @Test
  void anotherElectionsNodeIsHeardOnlyOnItsHealthAndStatus() throws IOException {
    Manifest rehearsal = election(3);
    TlsIdentity key = TlsIdentity.generate();
    try (Directory node = network(rehearsal);
        Directory own = network(rehearsal);
        Directory other = network(election(4))) {
      var options = new ListenOptions("127.0.0.1:0", key, 100, null, null);
      int port = node.listen(options, _ -> Response.text(404, "no ballot").now()).port();
      Endpoint at = new Endpoint("127.0.0.1:" + port, key.pin());
      assertEquals(404, own.send(at, Request.get("/result"), LONG).join().status());
      for (String path : List.of("/result", "/ballots/1", "/notices")) {
        Response answer = other.send(at, Request.get(path), LONG).join();
        assertEquals(503, answer.status());
        assertEquals(rehearsal.idHex(), answer.headers().get(Routes.ELECTION_HEADER));
      }
      for (String path : List.of("/health", "/status")) {
        assertEquals(404, other.send(at, Request.get(path), LONG).join().status());
      }
    }
  }
}
