package org.quorate.mail;

import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import org.quorate.election.DisplayText;
import org.quorate.election.Zones;
import org.quorate.protocol.definition.Definition;

/** Says when a mailing will end. */
final class Forecast {
  private Forecast() {}

  static String of(
      long messages, double perSecond, Instant now, VotingState state, Definition definition) {
    Duration length = Duration.ofSeconds((long) Math.ceil(messages / perSecond));
    Instant end = now.plus(length);
    String forecast =
        "%s to send. At this --rate that takes %s, and ends at %s, or later if the server is slower."
            .formatted(
                DisplayText.count(messages), inWords(length), Zones.text(end, definition.zone()));
    if (!end.isAfter(state.deadline())) {
      return forecast;
    }
    double secondsLeft = Math.max(1, Duration.between(now, state.deadline()).toSeconds());
    return String.format(
        Locale.ROOT,
        "%s%nwarning: voting closes before that, and the mailing stops then, with about %s unsent. Sending all in time takes a --rate well above %.1f.",
        forecast,
        DisplayText.count(Math.max(1, messages - (long) (secondsLeft * perSecond))),
        messages / secondsLeft);
  }

  private static String inWords(Duration length) {
    if (length.toMinutes() < 2) {
      return length.toSeconds() + " s";
    }
    return (length.toHours() > 0 ? length.toHours() + " h " : "") + length.toMinutesPart() + " min";
  }
}
