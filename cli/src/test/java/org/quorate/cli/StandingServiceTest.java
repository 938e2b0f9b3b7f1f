package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.cli.Federation.AUTHORITIES;
import static org.quorate.cli.Federation.NAMES;
import static org.quorate.cli.Federation.REPLICAS;
import static org.quorate.cli.SmallElection.assertHolds;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.cli.Federation.Vote;
import org.quorate.election.AuthorityKeyring;
import org.quorate.lab.fixture.Cli;

/** Whole votes on standing services, several at once. */
class StandingServiceTest {
  private Federation all;

  @BeforeEach
  void install(@TempDir Path dir) throws IOException {
    all = new Federation(dir);
    NAMES.forEach(all::setRule);
    all.start(NAMES);
  }

  @AfterEach
  void stop() throws IOException {
    all.close();
  }

  @Test
  void overlappingVotesSleepRestartCloseAndAreErasedWithNoOperator() throws Exception {
    Vote first = all.vote("First", 60).open();
    Vote second =
        all
            .new Vote(
                "Second",
                7 * 24 * 60,
                List.of("North", "South", "Centre"),
                List.of("North", "South", "East", "Centre"))
            .open();
    Path receipt = first.own.resolve("receipt");
    first.cast(0, first.code(0), "yes", "--receipt", receipt);
    second.cast(0, second.code(0), "no");

    all.letSleep();
    first.cast(0, first.code(1), "yes");
    all.stop(NAMES);
    all.start(List.of("North", "West", "East", "Centre"));
    first.cast(0, first.code(2), "no");
    second.cast(0, second.code(1), "yes");
    assertHolds("has voted already", first.cast(3, first.code(0), "no"));

    all.start(List.of("South"));
    all.ahead = Duration.ofMinutes(62);
    for (String name : AUTHORITIES) {
      first.awaitState(name, "counted");
    }
    assertTrue(
        !AuthorityKeyring.read(first.folderAt("North").resolve("authority.key"))
            .secrets()
            .isErased());

    all.ahead = Duration.ofDays(3);
    all.stop(NAMES);
    all.start(NAMES);
    for (String name : REPLICAS) {
      first.awaitState(name, "erased");
    }
    for (String name : AUTHORITIES) {
      assertTrue(
          AuthorityKeyring.read(first.folderAt(name).resolve("authority.key"))
              .secrets()
              .isErased());
    }
    assertEquals(List.of(2L), first.outcome().yes());
    Cli.run(0, "receipt", "check", receipt, "--election", first.election, first.id());
    assertHolds("has voted already", first.cast(3, first.code(1), "no"));
    second.cast(0, second.code(2), "yes");
  }
}
