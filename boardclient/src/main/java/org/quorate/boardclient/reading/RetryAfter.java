package org.quorate.boardclient.reading;

import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** How long to wait for a web host that limits the rate of requests. One is for one file. */
public final class RetryAfter {
  public static final int TOO_MANY_REQUESTS = 429;
  public static final int UNAVAILABLE = 503;

  /** For all the waits together. */
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private Duration left = PATIENCE;
  private Duration least = Duration.ofSeconds(1);

  /**
   * The wait after a refusal with this Retry-After header, or none if that would outlast the
   * patience. It is at least a second, and that doubles with each refusal.
   */
  public Optional<Duration> next(@Nullable String header, Instant now) {
    Duration asked = header == null ? Duration.ZERO : read(header.strip(), now);
    Duration wait = asked.compareTo(least) > 0 ? asked : least;
    if (wait.compareTo(left) > 0) {
      return Optional.empty();
    }
    left = left.minus(wait);
    least = least.multipliedBy(2);
    return Optional.of(wait);
  }

  /** It has seconds or a date (RFC 9110, section 10.2.3). */
  private static Duration read(String header, Instant now) {
    if (header.matches("[0-9]{1,18}")) {
      return Duration.ofSeconds(Long.parseLong(header));
    }
    try {
      return Duration.between(
          now, DateTimeFormatter.RFC_1123_DATE_TIME.parse(header, Instant::from));
    } catch (DateTimeParseException neither) {
      return Duration.ZERO;
    }
  }
}
