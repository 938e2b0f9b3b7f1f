package org.quorate.authority.counting;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.quorate.authority.identity.Authority;
import org.quorate.base.Require;
import org.quorate.election.HoldFile;
import org.quorate.protocol.entries.CloseHold;

/** Which of this authority's signed deadlines still stands, by its latest word. Thread-safe. */
final class OwnHold {
  private final Authority self;
  private final HoldFile stored;
  private final HoldFile inElectionFolder;
  private @Nullable CloseHold latest;

  OwnHold(Authority self, Path data) {
    this.self = self;
    this.stored = new HoldFile(self.manifest(), data, self.number());
    this.inElectionFolder = new HoldFile(self.manifest(), self.election().dir(), self.number());
  }

  /** Takes in what the command has written, which it can do while the counter is down. */
  synchronized void load() throws IOException {
    if (latest == null) {
      latest = stored.read().orElse(null);
    }
    CloseHold written = inElectionFolder.read().orElse(null);
    if (written != null) {
      take(written);
    }
  }

  /** Returns whether the hold is now the latest. Throws IllegalArgumentException if not ours. */
  synchronized boolean receive(byte[] body) throws IOException {
    CloseHold hold = CloseHold.decode(self.manifest(), body);
    Require.that(hold.authority() == self.number(), "the hold is another authority's");
    load();
    return take(hold);
  }

  private boolean take(CloseHold hold) throws IOException {
    if (latest == null || hold.givenAt().isAfter(latest.givenAt())) {
      stored.write(hold);
      latest = hold;
    }
    return latest.until().equals(hold.until());
  }

  /** Release 0.3.0 gave no such word, and every signature of it stands. */
  synchronized boolean stands(Instant deadline) {
    return latest == null || latest.until().equals(deadline);
  }
}
