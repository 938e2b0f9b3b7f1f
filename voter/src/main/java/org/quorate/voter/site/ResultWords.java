package org.quorate.voter.site;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.math.BigDecimal;
import java.text.NumberFormat;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.FormatStyle;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quorate.election.DisplayText;
import org.quorate.election.Zones;
import org.quorate.protocol.definition.CountingMethod;
import org.quorate.protocol.definition.Majority;
import org.quorate.protocol.definition.QuestionRule;

/**
 * The printed result's own words in one language. They are the voting page's, so that the two
 * agree, with those of {@code result.LANGUAGE.properties}.
 */
public final class ResultWords {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{([a-z]+)}");

  private final Map<String, String> texts;
  private final Locale locale;
  private final ZoneId zone;

  /** In English, if Quorate does not ship that language. */
  public ResultWords(String language, ZoneId zone) throws IOException {
    this.zone = zone;
    texts = new HashMap<>(Translation.textsFor(language, List.of()));
    String shipped = text("lang");
    try (InputStream in = getClass().getResourceAsStream("result." + shipped + ".properties")) {
      Properties own = new Properties();
      own.load(new InputStreamReader(Objects.requireNonNull(in), UTF_8));
      own.stringPropertyNames().forEach(key -> texts.put(key, own.getProperty(key)));
    }
    // A region that the election names decides how dates are written.
    Locale named = language.startsWith(shipped + "-") ? Locale.forLanguageTag(language) : null;
    locale = named != null ? named : shipped.equals("en") ? Locale.UK : Locale.of(shipped);
  }

  public Map<String, String> all() {
    return texts;
  }

  public String text(String key) {
    return Objects.requireNonNull(texts.get(key), key);
  }

  /** With its placeholders filled. Numbers are written as the language writes them. */
  public String text(String key, Map<String, ?> values) {
    return PLACEHOLDER
        .matcher(text(key))
        .replaceAll(
            name -> {
              Object value = Objects.requireNonNull(values.get(name.group(1)), name.group());
              return Matcher.quoteReplacement(
                  value instanceof Number n ? number(n.longValue()) : value.toString());
            });
  }

  public String number(long value) {
    return NumberFormat.getIntegerInstance(locale).format(value);
  }

  /** With as many digits as keep it on its true side of the majority. */
  public String share(long part, long whole, Majority majority) {
    return percent(new BigDecimal(DisplayText.percent(part, whole, majority)));
  }

  /** The same, on its true side of a quorum in ballots, or of 0. */
  public String turnout(long ballots, long members, long quorum) {
    return percent(new BigDecimal(DisplayText.percent(ballots, members, quorum)));
  }

  public String opening(Instant time) {
    return moment(Zones.starting(time, zone));
  }

  public String closing(Instant time) {
    return moment(Zones.ending(time, zone));
  }

  /**
   * How many places there are, and what a motion or a candidate needs. A ballot paper says it too.
   */
  public String rule(QuestionRule rule) {
    return (rule.hasOptions() ? text("result.places", Map.of("choose", rule.choose())) + " " : "")
        + needed(rule);
  }

  private String needed(QuestionRule rule) {
    if (rule.method() != CountingMethod.VOTES) {
      return text("rule." + rule.method());
    }
    if (rule.majority().equals(Majority.PLURALITY)) {
      return text("result.plurality");
    }
    return text(
        rule.hasOptions() || rule.unopposed() ? "rule.option" : "rule.motion",
        Map.of("majority", majority(rule.majority())));
  }

  private String majority(Majority majority) {
    if (majority.equals(Majority.MORE_THAN_HALF)) {
      return text("rule.half");
    }
    int above = majority.numerator();
    int below = majority.denominator();
    // The definition holds "55%" as 11/20.
    String share =
        below > 4 && 10_000 % below == 0
            ? percent(BigDecimal.valueOf(10_000L / below * above, 2).stripTrailingZeros())
            : above + "/" + below;
    return text(majority.inclusive() ? "rule.least" : "rule.more", Map.of("share", share));
  }

  private String percent(BigDecimal percent) {
    NumberFormat format = NumberFormat.getPercentInstance(locale);
    format.setMinimumFractionDigits(percent.scale());
    return format.format(percent.movePointLeft(2));
  }

  private String moment(Zones.DayAndTime time) {
    String day =
        DateTimeFormatter.ofLocalizedDate(FormatStyle.LONG).withLocale(locale).format(time.day());
    return text("report.time", Map.of("day", day, "clock", time.clock(), "zone", zone.getId()));
  }
}
