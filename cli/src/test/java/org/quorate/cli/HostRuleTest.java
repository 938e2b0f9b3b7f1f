package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** B2401. Five organisations offer both roles. */
class HostRuleTest {
  private Federation all;
  private Path partners;

  @BeforeEach
  void install(@TempDir Path dir) throws IOException {
    all = new Federation(dir);
    partners = dir.resolve("partners");
  }

  @AfterEach
  void close() throws IOException {
    all.close();
  }

  @Test
  void aRuleThatNoVoteCouldMeetIsRefusedWithOneThatFits() {
    String refusal = all.at("North", 1, "allow", all.organiser, "--partners", partners);
    assertTrue(refusal.contains("--least-threshold 2"), refusal);
    all.at("North", 1, "allow", all.organiser, "--partners", partners, "--least-threshold=3");
    String said =
        all.at("North", 0, "allow", all.organiser, "--partners", partners, "--least-threshold=2");
    assertTrue(said.contains("threshold is 2 or more"), said);
  }
}
