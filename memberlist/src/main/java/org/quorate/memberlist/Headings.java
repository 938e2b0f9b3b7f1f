package org.quorate.memberlist;

import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the headings of a member list usually mean. Each list of patterns has the surest first, and
 * applies to a heading's {@link #key}.
 */
public final class Headings {
  static final List<Pattern> MEMBER_ID =
      patterns(
          "memberid",
          "(member|members|membership)(id|no|nr|num|number|ref|reference)|mitglieds?(nummer|nr|id)"
              + "|(numero|no|n|num)(de|d|di)?(membre|adherent|socio|societaire)|lidnummer"
              + "|medlems(nummer|nr)|rhifaelod");
  static final List<Pattern> ID =
      Stream.concat(
              MEMBER_ID.stream(),
              patterns("id|(voter|user|customer|account|employee|contact)(id|no|number)", "member")
                  .stream())
          .toList();
  public static final List<Pattern> NAME =
      patterns("name|fullname|membername", "displayname|nom|nomcomplet|nombre|nome|naam|namn|enw");
  public static final List<Pattern> FIRST_NAME =
      patterns("(first|given|fore)names?|prenom|vorname|voornaam");
  public static final List<Pattern> LAST_NAME =
      patterns("(last|family|sur)name|nachname|achternaam|apellidos?|cognome|nomdefamille");
  static final List<Pattern> EMAIL =
      patterns(
          "email|emailaddress|memberemail",
          "(primary|main|preferred)email(address)?|email(address)?1|mail|e?mailadresse?|ebost|epost"
              + "|(adresse)?(courriel|email|mail)|correo(electronico)?");
  public static final List<Pattern> LANGUAGE =
      patterns("(preferred)?language|lang|locale|langue|sprache|idioma|lingua|taal|iaith");
  private static final List<Pattern> ALL =
      Stream.of(ID, NAME, FIRST_NAME, LAST_NAME, EMAIL, LANGUAGE).flatMap(List::stream).toList();

  private static final Pattern NOT_WORD = Pattern.compile("[^\\p{L}\\p{N}]");

  private Headings() {}

  /** A heading without its case, accents, spacing and punctuation. */
  public static String key(String heading) {
    String plain = Normalizer.normalize(heading, Normalizer.Form.NFKD).toLowerCase(Locale.ROOT);
    return NOT_WORD.matcher(plain).replaceAll("");
  }

  /** The columns that a typed heading names: those that it matches most closely. */
  public static List<Integer> named(String typed, List<String> headings) {
    return Stream.<Predicate<String>>of(
            typed::equals, typed::equalsIgnoreCase, one -> key(one).equals(key(typed)))
        .map(
            matches ->
                IntStream.range(0, headings.size())
                    .filter(c -> matches.test(headings.get(c)))
                    .boxed()
                    .toList())
        .filter(columns -> !typed.isEmpty() && !columns.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  static List<Pattern> exactly(String heading) {
    return patterns(Pattern.quote(key(heading)));
  }

  static boolean means(List<Pattern> meaning, String text) {
    String key = key(text);
    return meaning.stream().anyMatch(pattern -> pattern.matcher(key).matches());
  }

  /** How many of a row's cells read like headings that are known here. */
  static long known(List<String> cells) {
    return cells.stream().filter(cell -> means(ALL, cell)).count();
  }

  /** The first of these headings that has the surest pattern of this meaning, or -1. */
  public static int surest(List<Pattern> meaning, List<String> headings) {
    List<String> keys = headings.stream().map(Headings::key).toList();
    return meaning.stream()
        .flatMapToInt(
            p -> IntStream.range(0, keys.size()).filter(i -> p.matcher(keys.get(i)).matches()))
        .findFirst()
        .orElse(-1);
  }

  private static List<Pattern> patterns(String... regexes) {
    return List.of(regexes).stream().map(Pattern::compile).toList();
  }
}
