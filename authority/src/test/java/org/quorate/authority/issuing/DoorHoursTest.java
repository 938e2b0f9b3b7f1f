package org.quorate.authority.issuing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.authority.TestClock;
import org.quorate.authority.identity.Authority;
import org.quorate.election.AuthorityAddresses;
import org.quorate.election.ReplicaAddresses;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.protocol.line.Ticket;

class DoorHoursTest {
  private static final int MEMBERS = 4;

  @Test
  void aSpareMayOpenThroughoutTheGracePeriodWithNoHello(@TempDir Path dir) throws IOException {
    var servers = List.of(1, 2, 3, 4).stream().map(j -> AuthorityAddresses.single("a" + j + ":1"));
    var replicas =
        List.of(1, 2, 3, 4).stream()
            .map(r -> ReplicaAddresses.single("r" + r + ":1", "r" + r + ":2"));
    LocalElection election =
        LocalElection.builder(servers.toList(), replicas.toList())
            .members(MEMBERS)
            .spares(2)
            .grace(Duration.ofMinutes(5))
            .create(dir);
    Authority self = Authority.of(election.folder(), election.authorityKeys(1));
    TestClock clock = new TestClock(self.definition().opens());
    DoorHours hours =
        new DoorHours(self, new VotingHours(self.definition(), clock), () -> 0, () -> 0, () -> 0);

    Instant deadline = self.definition().closes();
    clock.now = deadline;
    assertNotNull(hours.refusal(MEMBERS - 1, hours.arrival(), null));
    assertNull(hours.refusal(MEMBERS, hours.arrival(), null));
    assertEquals(
        deadline.toEpochMilli() - 1,
        hours.tickets(List.of(new Ticket.Arrival(MEMBERS, hours.arrival()))).getFirst().time());
    clock.now = deadline.plus(self.definition().grace());
    assertNotNull(hours.refusal(MEMBERS, hours.arrival(), null));
  }
}
