package org.quorate.election;

import java.text.DateFormatSymbols;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The texts that a spreadsheet, on opening a CSV file, takes for a value and shows differently. */
final class CellValues {
  /** A whole number that is shown as it was written. A longer one is shown with an exponent. */
  private static final Pattern KEPT = Pattern.compile("0|[1-9][0-9]{0,10}");

  /** A word, but not the letter in 1E5 or in 2030-05-14T19:00. */
  private static final Pattern WORD = Pattern.compile("(?!(?<=\\d)[et][-+]?\\d)\\p{L}+");

  private static final Set<String> TRUTHS =
      Set.of("true", "false", "wahr", "falsch", "vrai", "faux", "verdadero", "falso");

  /** The words of dates and times in the languages that Quorate ships. */
  private static final Set<String> DATE_WORDS =
      Stream.of("en", "en-GB", "fr", "de", "es", "cy")
          .map(tag -> DateFormatSymbols.getInstance(Locale.forLanguageTag(tag)))
          .flatMap(
              names ->
                  Stream.of(names.getMonths(), names.getShortMonths(), new String[] {"am", "pm"}))
          .flatMap(Stream::of)
          .map(word -> word.toLowerCase(Locale.ROOT).replace(".", ""))
          .collect(Collectors.toUnmodifiableSet());

  private CellValues() {}

  /**
   * What a spreadsheet converts depends on its language and settings. So any text with a digit
   * counts, unless it has a word that no date has.
   */
  static boolean wouldChange(String text) {
    String lower = text.strip().toLowerCase(Locale.ROOT);
    return TRUTHS.contains(lower)
        || (DisplayText.has(text, Character::isDigit)
            && !KEPT.matcher(text).matches()
            && WORD.matcher(lower)
                .results()
                .map(MatchResult::group)
                .allMatch(DATE_WORDS::contains));
  }
}
