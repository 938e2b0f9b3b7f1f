package org.quorate.memberlist;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.text.Normalizer2;
import java.text.Normalizer;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.quorate.election.DisplayText;
import org.quorate.protocol.definition.Sections;

/** Finds an election's section by any spelling of its name. */
public final class SectionNames {
  private static final Pattern SPACES = Pattern.compile("(?U)\\s+");

  /** Not all of a name, which would then pass for none. */
  private static final Pattern ENDS = Pattern.compile("^ |(?<=[^ .,;:])[ .,;:]+$| $");

  private static final Pattern APOSTROPHES = Pattern.compile("[‘’‛ʻʼ`´′]");
  private static final Pattern DASHES = Pattern.compile("[\\p{Pd}−]");

  /** Its capitals have no accents. Other scripts get their usual capitals under it. */
  private static final Locale GREEK = Locale.of("el");

  private final Map<String, Integer> bySpelling = new HashMap<>();
  private final Map<String, List<Integer>> byKey;

  public SectionNames(List<String> names) {
    for (int section = 0; section < names.size(); section++) {
      bySpelling.put(spelling(names.get(section)), section);
    }
    byKey =
        IntStream.range(0, names.size())
            .boxed()
            .collect(Collectors.groupingBy(section -> key(names.get(section))));
  }

  /**
   * Two names with one key are the same section. Case, width, spacing, invisible characters, kinds
   * of apostrophe and dash, and a final stop do not matter. Latin accents do.
   */
  public static String key(String name) {
    String capitals = UCharacter.toUpperCase(GREEK, APOSTROPHES.matcher(name).replaceAll("'"));
    // Unicode's folding leaves the dot of a Turkish İ above the i.
    String folded =
        Normalizer2.getNFKCCasefoldInstance().normalize(capitals).replace("i\u0307", "i");
    return trimmed(DASHES.matcher(folded).replaceAll("-"));
  }

  /** All that set sections apart before 0.6.0, so a signed election can have two with one key. */
  public static String spelling(String name) {
    return trimmed(Normalizer.normalize(name, Normalizer.Form.NFKC)).toLowerCase(Locale.ROOT);
  }

  private static String trimmed(String name) {
    return ENDS.matcher(SPACES.matcher(name).replaceAll(" ")).replaceAll("");
  }

  /** The numbers of the sections that this name can mean. */
  public List<Integer> find(String name) {
    Integer spelled = bySpelling.get(spelling(name));
    return spelled != null ? List.of(spelled) : byKey.getOrDefault(key(name), List.of());
  }

  /** Names two sections with one key, which only an election that is already signed may have. */
  public static Optional<String> twins(Sections sections) {
    Map<String, String> seen = new HashMap<>();
    for (Sections.Section section : sections.sections()) {
      String earlier = seen.put(key(section.name()), section.name());
      if (earlier != null) {
        return Optional.of(
            "the sections %s and %s have one name, so no new election can have both."
                .formatted(DisplayText.quoted(earlier), DisplayText.quoted(section.name())));
      }
    }
    return Optional.empty();
  }

  /** Throws with words that can follow a member's id. */
  int numberOf(String name) {
    List<Integer> found = find(name);
    if (found.size() != 1) {
      throw new IllegalArgumentException(
          "is in no section: the election has %s %s"
              .formatted(
                  found.isEmpty() ? "none named" : "several with names like",
                  DisplayText.quoted(name)));
    }
    return found.getFirst();
  }
}
