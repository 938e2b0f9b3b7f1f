package org.quorate.authority.counting;

import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.quorate.authority.identity.Authority;
import org.quorate.base.Require;
import org.quorate.election.CounterFileNames;
import org.quorate.election.HoldFile;
import org.quorate.election.NotSignedHere;
import org.quorate.protocol.entries.CloseHold;

/** This authority's latest word on which of its signed deadlines still stands. Thread-safe. */
final class OwnHold {
  // The names of the copies beside the keys.
  private static final String HOLD = CounterFileNames.HOLD;
  private static final String ARRIVAL = "arrival";

  private final Authority self;
  private final InstantSource clock;
  private final CounterFiles files;
  private final HoldFile stored;
  private final HoldFile inElectionFolder;
  private volatile @Nullable CloseHold latest;

  /** The latest word again, dated when it came here. Its own date may be a fast clock's. */
  private final HoldFile arrival;

  private @Nullable Instant arrivedAt;

  // Why each file cannot be used. It may have held a later word than the other.
  private volatile @Nullable String storedDamage;
  private volatile @Nullable String writtenDamage;

  /** The latest word in the election folder when the stored one was found damaged. */
  private @Nullable CloseHold doubted;

  OwnHold(Authority self, InstantSource clock, CounterFiles files) {
    this.clock = clock;
    this.self = self;
    this.files = files;
    this.stored = new HoldFile(self.manifest(), files.folder(), self.number());
    this.inElectionFolder = new HoldFile(self.manifest(), self.election().dir(), self.number());
    this.arrival = new HoldFile(self.manifest(), files.folder().resolve("arrival"), self.number());
    try {
      arrivedAt = arrival.read().map(CloseHold::givenAt).orElse(null);
    } catch (IOException e) {
      arrivedAt = null; // The words' own dates decide.
    }
    try {
      Optional<CloseHold> found = stored.read();
      found.ifPresent(hold -> files.guardHold(stored, hold));
      latest = found.orElse(null);
    } catch (IOException e) {
      storedDamage = e.toString();
      doubted = written();
    }
    if (storedDamage == null) {
      files.loadLastingHold(HOLD).ifPresent(this::takeLasting);
      saveLasting();
    }
  }

  /** It came when it first did, so a word that was written since is still the later one. */
  private void takeLasting(CloseHold hold) {
    take(
        hold,
        files
            .loadLastingHold(ARRIVAL)
            .filter(came -> came.until().equals(hold.until()))
            .map(CloseHold::givenAt)
            .orElseGet(() -> nowOrAfter(written())));
  }

  private void saveLasting() {
    CloseHold hold = latest;
    if (hold != null) {
      if (arrivedAt != null) {
        files.saveLastingHold(ARRIVAL, sign(arrivedAt, hold.until()));
      }
      files.saveLastingHold(HOLD, hold);
    }
  }

  /** Takes in what the command has written, which it can do while the counter is down. */
  synchronized void load() {
    CloseHold written = written();
    if (written == null) {
      return;
    }
    CloseHold known = latest;
    if (known != null && cameAfter(known, written)) {
      take(sign(known.givenAt().plusMillis(1), written.until()), nowOrAfter(written));
    } else {
      take(written, nowOrAfter(known != null ? known : doubted));
    }
  }

  /** A word given after the latest came here is the later one, and is dated so for good. */
  private boolean cameAfter(CloseHold known, CloseHold written) {
    return arrivedAt != null
        && written.givenAt().isAfter(arrivedAt)
        && !written.givenAt().isAfter(known.givenAt())
        && !written.until().equals(known.until());
  }

  private CloseHold sign(Instant givenAt, Instant until) {
    return CloseHold.sign(self.manifest(), self.number(), self.secrets(), givenAt, until);
  }

  private @Nullable CloseHold written() {
    try {
      CloseHold written = inElectionFolder.read().orElse(null);
      writtenDamage = null;
      return written;
    } catch (IOException e) {
      writtenDamage = e instanceof NotSignedHere ? null : e.toString();
      return null;
    }
  }

  /** Returns whether the hold now counts. Throws IllegalArgumentException if not ours. */
  synchronized boolean receive(byte[] body) {
    CloseHold hold = CloseHold.decode(self.manifest(), body);
    Require.that(hold.authority() == self.number(), "the hold is another authority's");
    load();
    take(hold, nowOrAfter(written()));
    return damage().isEmpty()
        && latest().filter(word -> word.until().equals(hold.until())).isPresent();
  }

  /**
   * An arrival is dated no earlier than a word that must not return, even if this clock is slow.
   */
  private Instant nowOrAfter(@Nullable CloseHold earlier) {
    Instant now = clock.instant();
    return earlier != null && earlier.givenAt().isAfter(now) ? earlier.givenAt() : now;
  }

  private void take(CloseHold hold, Instant came) {
    CloseHold known = latest != null ? latest : doubted;
    if (known == null || hold.givenAt().isAfter(known.givenAt())) {
      files.saveHold(stored, hold);
      latest = hold;
      storedDamage = null;
      files.saveHold(arrival, sign(came, hold.until()));
      arrivedAt = came;
      saveLasting();
    }
  }

  /** Release 0.3.0 gave no such word, and every signature of it stands. */
  Optional<CloseHold> latest() {
    return Optional.ofNullable(latest);
  }

  /** Why its latest word is not known, while it is not. */
  Optional<String> damage() {
    return Optional.ofNullable(storedDamage).or(() -> Optional.ofNullable(writtenDamage));
  }
}
