package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.cli.SmallElection.SITE;
import static org.quorate.cli.SmallElection.assertHolds;
import static org.quorate.cli.SmallElection.codesIn;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quorate.base.Futures;
import org.quorate.base.testing.Eventually;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.election.ElectionFolder;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.line.Greeting;
import org.quorate.protocol.roll.Credential;

/** B1542: a new code reaches its member only after the deadline. */
@Timeout(240)
class CodeInTheGraceTest extends DeskFixture {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private Manifest manifest;

  private boolean isGreetedAsInTime(String code) throws IOException {
    Request hello = Request.get("/hello/" + Credential.parse(manifest, code).member());
    try (Network network = HttpNetwork.client(1)) {
      var reply = network.send(Endpoints.counter(manifest.definition(), 1), hello, PATIENCE);
      byte[] greeting = Futures.awaitIo(reply, PATIENCE).body();
      return Greeting.decode(manifest.parameters(), greeting).ticket().time()
          < manifest.definition().closes().toEpochMilli();
    }
  }

  @Test
  void aNewCodeVotesInTheGracePeriodWhenAFirstCodeIsTooLate() throws Exception {
    open(1, 10, "");
    manifest = ElectionFolder.readManifest(small.election);
    String hers = codesIn(roll(0, 1, "replace", "01", SITE)).getFirst();

    small.ahead = Duration.between(Instant.now(), manifest.definition().closes()).plusSeconds(1);

    Eventually.holds("a first code is late", () -> !isGreetedAsInTime(firstCode(1)));
    assertTrue(isGreetedAsInTime(hers));
    assertHolds("position 2", small.vote(0, hers));
  }
}
