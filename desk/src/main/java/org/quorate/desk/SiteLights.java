package org.quorate.desk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.quorate.base.RepeatedTask;
import org.quorate.boardclient.lights.LightFeed;
import org.quorate.desk.prepare.DeskFolder;
import org.quorate.election.ElectionFolder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the lights in each site that someone is reading, and in no other. Thread-safe. */
final class SiteLights implements AutoCloseable {
  static final Duration KEPT = Duration.ofMinutes(2);

  private static final Logger LOG = LoggerFactory.getLogger(SiteLights.class);

  /** {@code feed} is null if it could not start. */
  private record Lit(@Nullable LightFeed feed, Instant read) {
    void close() {
      if (feed != null) {
        feed.close();
      }
    }
  }

  private final DeskFolder desk;
  private final InstantSource clock;
  private final Map<String, Lit> byVote = new ConcurrentHashMap<>();
  private final RepeatedTask sweeper;

  SiteLights(DeskFolder desk, InstantSource clock) {
    this.desk = desk;
    this.clock = clock;
    sweeper =
        new RepeatedTask(
            "site-lights",
            Duration.ofSeconds(2),
            this::sweep,
            failure -> LOG.error("unread lights are no longer put out", failure));
  }

  void noteReader(String vote) {
    if (!Files.exists(desk.siteOf(vote).resolve("result"))) {
      byVote.compute(
          vote, (_, lit) -> new Lit(lit == null ? start(vote) : lit.feed, clock.instant()));
    }
  }

  /** Members can vote without lights. */
  private @Nullable LightFeed start(String vote) {
    Path site = desk.siteOf(vote);
    try {
      return LightFeed.into(site, ElectionFolder.readManifest(site), site);
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("the vote {} has no lights: {}", vote, e.toString());
      return null;
    }
  }

  private void sweep() {
    for (String vote : byVote.keySet()) {
      byVote.computeIfPresent(
          vote,
          (_, lit) -> {
            if (Duration.between(lit.read, clock.instant()).abs().compareTo(KEPT) <= 0) {
              return lit;
            }
            lit.close();
            return null;
          });
    }
  }

  @Override
  public void close() {
    sweeper.close();
    byVote.values().forEach(Lit::close);
  }
}
