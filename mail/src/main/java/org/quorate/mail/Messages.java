package org.quorate.mail;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.FormatStyle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.quorate.election.DisplayText;
import org.quorate.election.Zones;
import org.quorate.memberlist.Headings;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.ListColumns;
import org.quorate.protocol.definition.Term;
import org.quorate.protocol.definition.Wording;
import org.quorate.voter.site.Explanations;

/** An election's mails or letters in each language, before any member's values go in. */
public final class Messages {
  /** What is sent. */
  public enum Kind {
    CODE,
    REMINDER,
    LETTER
  }

  static final String SAMPLE_CODE = "00000" + "-00000".repeat(7);

  /** A paragraph that asks for nothing but these is left out if the election has none of them. */
  private static final Set<String> OPTIONAL =
      Set.of("electiondescription", "electionlink", "electioncontact");

  /** Keys that a template does not take from the member list. */
  private static final Set<String> NOT_A_COLUMN =
      Set.of("", "title", "opens", "closes", "site", "code", "link", "registrar");

  /** A template, with what the election gives it. */
  record Version(Template template, Map<String, String> values, String body) {
    Version(Template template, Map<String, String> values) {
      this(template, values, withoutEmptyParagraphs(template.body(), values));
    }

    Locale language() {
      return template.language();
    }
  }

  final Definition definition;
  final Kind kind;
  private final List<Explanations> explanations;
  private final List<BuiltIn> builtIn = BuiltIn.all();
  private final List<Version> versions = new ArrayList<>();
  private final Version usual;
  private final boolean isBuiltIn;
  private final Map<String, Optional<Version>> versionOfCell = new ConcurrentHashMap<>();

  /**
   * Reads and checks the templates.
   *
   * @param explanations one for each of the definition's wordings, or none
   * @param templateFiles none for the built-in words
   * @param language for members whose own has no words; empty for the first template's, or with
   *     none the election's first
   */
  public Messages(
      Definition definition,
      List<Explanations> explanations,
      Kind kind,
      List<Path> templateFiles,
      String language)
      throws IOException {
    this.definition = definition;
    this.explanations = explanations;
    this.kind = kind;
    List<Locale> own =
        definition.wordings().stream()
            .filter(wording -> !wording.language().isEmpty())
            .map(wording -> Locale.forLanguageTag(wording.language()))
            .toList();
    for (Path file : templateFiles) {
      add(Template.read(file, own));
    }
    isBuiltIn = templateFiles.isEmpty();
    if (isBuiltIn) {
      for (Locale region : own) {
        builtIn(region).ifPresent(words -> add(builtInTemplate(words, region)));
      }
      for (BuiltIn words : builtIn) {
        if (own.stream().noneMatch(l -> l.getLanguage().equals(words.language().getLanguage()))) {
          add(builtInTemplate(words, words.language()));
        }
      }
    }
    usual =
        language.isEmpty()
            ? versions.getFirst()
            : find(language)
                .orElseThrow(
                    () ->
                        new IllegalArgumentException(
                            "there are no words in %s, only in %s. Give yours with --template."
                                .formatted(
                                    DisplayText.quoted(language),
                                    versions.stream()
                                        .map(v -> v.language().toLanguageTag())
                                        .collect(joining(", ")))));
  }

  /** Her section and weight under the list's own headings, if those can be a template's slots. */
  private List<String> placing() {
    ListColumns columns = definition.terms().get(Term.LIST_COLUMNS).orElse(ListColumns.NONE);
    String lines =
        Stream.of(columns.section(), columns.weight())
            .filter(heading -> !NOT_A_COLUMN.contains(Headings.key(heading)))
            .map(heading -> heading.replaceAll("[{}]", "") + ": {{" + Headings.key(heading) + "}}")
            .collect(joining("\n"));
    return kind == Kind.REMINDER || lines.isEmpty() ? List.of() : List.of(lines);
  }

  private Optional<BuiltIn> builtIn(Locale language) {
    return Wording.find(builtIn, BuiltIn::language, language.getLanguage());
  }

  private void add(Template template) {
    Locale language = template.language();
    String fault = null;
    if (holdsCode(template.subject())) {
      fault = "has the code in its subject, which mail servers log and locked phones show";
    } else if (kind != Kind.REMINDER && !holdsCode(template.body())) {
      fault = "has neither {{link}} nor {{code}}";
    } else if (versions.stream().anyMatch(other -> other.language().equals(language))) {
      fault =
          "is a second template for %s. Name each for its language, as in cy.txt"
              .formatted(language.getDisplayName(Locale.ENGLISH));
    }
    if (fault != null) {
      throw new IllegalArgumentException(template.source() + " " + fault + ".");
    }
    List<Wording> wordings = definition.wordings();
    Wording wording = Wording.find(wordings, language.toLanguageTag()).orElse(wordings.getFirst());
    OffsetDateTime opens = Zones.at(definition.opens(), definition.zone());
    Map<String, String> values = new HashMap<>();
    values.put("title", wording.title());
    values.put(
        "opens",
        when(opens.toLocalDate(), DateTimeFormatter.ofPattern("HH:mm").format(opens), language));
    Explanations about = about(language);
    definition.deviceChecker().ifPresent(address -> values.put("checker", address));
    values.put("electiondescription", about.election().description());
    values.put("electionlink", about.election().link());
    values.put("electioncontact", about.contact());
    Template whole =
        explaining(withWays(definition.registrars() == 2 ? sayingBoth(template) : template));
    versions.add(new Version(whole, values));
  }

  Explanations about(Locale language) {
    List<Wording> wordings = definition.wordings();
    Wording wording = Wording.find(wordings, language.toLanguageTag()).orElse(wordings.getFirst());
    return explanations.isEmpty()
        ? Explanations.none(wording)
        : explanations.get(wordings.indexOf(wording));
  }

  /** Unless its writer has seen to that, it tells of paper and of the device check. */
  private Template withWays(Template template) {
    List<String> more =
        ways(builtInOrEnglish(template.language())).stream()
            .filter(
                way ->
                    !template.body().contains(way)
                        && Template.slots(way).stream().noneMatch(template::has))
            .toList();
    return more.isEmpty()
        ? template
        : new Template(
            template.source(),
            template.language(),
            template.subject(),
            template.body().strip() + "\n\n" + String.join("\n\n", more) + "\n");
  }

  private List<String> ways(BuiltIn words) {
    List<String> ways = new ArrayList<>();
    if (kind != Kind.REMINDER) {
      definition
          .paperVoting()
          .ifPresent(
              _ -> ways.add(words.text(kind == Kind.LETTER ? "paper_letter" : "paper_mail")));
      definition.deviceChecker().ifPresent(_ -> ways.add(words.text("checker")));
    }
    return ways;
  }

  private Template builtInTemplate(BuiltIn words, Locale region) {
    return words.template(
        kind, region, Stream.concat(placing().stream(), ways(words).stream()).toList());
  }

  /** Unless its writer has placed them, it ends with the description, the link and the contact. */
  private Template explaining(Template template) {
    if (OPTIONAL.stream().anyMatch(template::has)) {
      return template;
    }
    return new Template(
        template.source(),
        template.language(),
        template.subject(),
        template.body().strip()
            + "\n\n"
            + builtInOrEnglish(template.language()).text("about")
            + "\n");
  }

  BuiltIn builtInOrEnglish(Locale language) {
    return builtIn(language).orElse(builtIn.getFirst());
  }

  /** Unless its writer has seen to that, it says that a member needs a code from each registrar. */
  private Template sayingBoth(Template template) {
    BuiltIn words = builtInOrEnglish(template.language());
    if (template.has("registrar") || template.body().contains(words.text("both_reminder"))) {
      return template;
    }
    boolean reminder = kind == Kind.REMINDER;
    List<String> paragraphs = new ArrayList<>(List.of(template.body().split("\n\n", 2)));
    paragraphs.add(1, words.text(reminder ? "both_reminder" : "both"));
    return new Template(
        template.source(),
        template.language(),
        reminder ? template.subject() : words.text("both_subject") + " " + template.subject(),
        paragraphs.stream().map(String::strip).collect(joining("\n\n")));
  }

  private static String withoutEmptyParagraphs(String body, Map<String, String> values) {
    return Arrays.stream(body.split("(?<=\\n\\n)"))
            .filter(
                paragraph -> {
                  Set<String> slots = Template.slots(paragraph);
                  return slots.isEmpty()
                      || !OPTIONAL.containsAll(slots)
                      || slots.stream().anyMatch(key -> !values.getOrDefault(key, "").isEmpty());
                })
            .collect(joining())
            .strip()
        + "\n";
  }

  private static boolean holdsCode(String text) {
    Set<String> slots = Template.slots(text);
    return slots.contains("code") || slots.contains("link");
  }

  private String when(LocalDate day, String clock, Locale language) {
    return "%s, %s (%s)"
        .formatted(
            DateTimeFormatter.ofLocalizedDate(FormatStyle.FULL)
                .withLocale(language.equals(Locale.ENGLISH) ? Locale.UK : language)
                .format(day),
            clock,
            definition.zone().getId());
  }

  /** Whether any template asks for this value. */
  public boolean asksFor(String key) {
    return versions.stream().anyMatch(version -> version.template.has(key));
  }

  boolean subjectAsksFor(String key) {
    return versions.stream().anyMatch(one -> Template.slots(one.template.subject()).contains(key));
  }

  /** Fails if a template asks for what neither the election nor these keys of a member give. */
  void requireOnly(Set<String> memberKeys) {
    for (Version version : versions) {
      Set<String> known = new TreeSet<>(version.values.keySet());
      known.addAll(List.of("closes", "site"));
      for (String slot : version.template.capitalisedSlots()) {
        if (known.contains(Headings.key(slot)) && memberKeys.contains(Headings.key(slot))) {
          throw new IllegalArgumentException(
              "%s has {{%s}}, which may mean the list's column or the election's value. Rename the column, or write the election's in lower case."
                  .formatted(version.template.source(), slot));
        }
      }
      known.addAll(memberKeys);
      if (definition.registrars() == 2) {
        known.add("registrar");
      }
      Template template = version.template;
      Set<String> unknown = Template.slots(template.subject() + "\n" + template.body());
      unknown.removeAll(known);
      if (!unknown.isEmpty()) {
        throw new IllegalArgumentException(
            "%s asks for %s, but there are only %s."
                .formatted(
                    template.source(),
                    DisplayText.quoted(List.copyOf(unknown)),
                    DisplayText.quoted(List.copyOf(known))));
      }
    }
  }

  /** The version in the language that a cell of the list names. */
  Optional<Version> find(String cell) {
    return versionOfCell.computeIfAbsent(
        cell, _ -> Wording.find(versions, Version::language, cell));
  }

  /** For members whose language has none. */
  Version usual() {
    return usual;
  }

  /** Every template of the organiser's, or the built-in words in the election's languages. */
  List<Version> intended() {
    return versions.stream()
        .filter(
            version ->
                version.equals(usual)
                    || !isBuiltIn
                    || Wording.find(definition.wordings(), version.language().toLanguageTag())
                        .isPresent())
        .toList();
  }

  MessageText words(Version version, Instant deadline, UnaryOperator<String> memberValues) {
    UnaryOperator<String> values =
        key -> {
          if (key.equals("closes")) {
            var end = Zones.ending(deadline, definition.zone());
            return when(end.day(), end.clock(), version.language());
          }
          String election = version.values.get(key);
          return election == null ? memberValues.apply(key) : election;
        };
    MessageText plain = fill(version, values);
    return ReadingOrder.hasRightToLeft(plain.subject() + plain.body())
        ? fill(version, key -> ReadingOrder.kept(values.apply(key)))
        : plain;
  }

  private static MessageText fill(Version version, UnaryOperator<String> values) {
    return new MessageText(
        version.language(),
        Template.fill(version.template.subject(), values),
        Template.fill(version.body, values));
  }
}
