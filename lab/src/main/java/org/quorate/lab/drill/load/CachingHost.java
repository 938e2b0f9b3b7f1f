package org.quorate.lab.drill.load;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.quorate.base.Futures;
import org.quorate.net.Network;
import org.quorate.protocol.lights.LightFile;
import org.quorate.voter.casting.SiteLights;
import org.quorate.voter.casting.SiteLights.Reading;

/**
 * Plays the caching host in front of the site's lights, for one generator's voters. It keeps each
 * file for as long as the site allows, so a voter's lights are as old as a browser's would be.
 */
final class CachingHost {
  private static final Duration MAX_AGE = Duration.ofSeconds(1);

  private record Entry(
      long askedAt, CompletableFuture<Reading> reading, CompletableFuture<Reading> believed) {}

  private final SiteLights site;
  private final Map<String, Entry> entries = new HashMap<>();
  private final LongAdder reads = new LongAdder();

  CachingHost(SiteLights site) {
    this.site = site;
  }

  /**
   * The host as a voter sees it from so far away. A lean voter leaves the lights' signatures to the
   * site, which has checked them, and to the real voters.
   */
  SiteLights from(Network timers, Duration roundTrip, boolean isReal) {
    return new SiteLights() {
      @Override
      public CompletableFuture<Reading> read(String name) {
        reads.increment();
        // On her own loop, which is where her next request leaves from.
        CompletableFuture<Reading> there = new CompletableFuture<>();
        Entry entry = cached(name);
        Futures.then(
            isReal ? entry.reading : entry.believed,
            (reading, _) -> timers.after(roundTrip, () -> there.complete(reading)));
        return there;
      }

      @Override
      public CompletableFuture<byte[]> notices() {
        return site.notices();
      }
    };
  }

  long reads() {
    return reads.sum();
  }

  private synchronized Entry cached(String name) {
    long now = System.nanoTime();
    Entry entry = entries.get(name);
    if (entry == null || now - entry.askedAt >= MAX_AGE.toNanos()) {
      CompletableFuture<Reading> reading = site.read(name);
      entry = new Entry(now, reading, reading.thenApply(CachingHost::believed));
      entries.put(name, entry);
    }
    return entry;
  }

  private static Reading believed(Reading reading) {
    LightFile file = reading.file();
    return file == null ? reading : new Reading(LightFile.of(file.lights(), file.notices()), true);
  }
}
