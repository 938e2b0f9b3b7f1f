package org.quorate.organiser.mail;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.FormatStyle;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.quorate.election.Progress;
import org.quorate.election.Zones;
import org.quorate.organiser.DisplayText;
import org.quorate.organiser.Headings;
import org.quorate.organiser.Member;
import org.quorate.organiser.MemberList;
import org.quorate.protocol.Credential;
import org.quorate.protocol.Definition;
import org.quorate.protocol.Manifest;
import org.quorate.protocol.Wording;

/** Joins a file of members with a template for each language. Any thread may use it. */
public final class MailMerge {
  /** What is sent, and the name of its built-in template. */
  public enum Kind {
    CODE,
    REMINDER,
    LETTER
  }

  /** One member's words. */
  record Words(Locale language, String subject, String body) {}

  private static final String SAMPLE_CODE = "00000" + "-00000".repeat(7);

  final MemberList list;
  final Kind kind;
  final Manifest manifest;
  private final Instant deadline;
  private final List<Template> templates = new ArrayList<>();
  private final Map<Template, Map<String, String>> electionValues = new HashMap<>();
  private final Map<String, Integer> columns = new LinkedHashMap<>();
  private final Map<String, Optional<Template>> templateOfCell = new ConcurrentHashMap<>();
  private @Nullable Set<String> only;

  /** The first template serves members whose language has none. */
  public MailMerge(
      MemberList list, Manifest manifest, Instant deadline, Kind kind, List<Path> templateFiles)
      throws IOException {
    this.list = list;
    this.kind = kind;
    this.manifest = manifest;
    this.deadline = deadline;
    List<String> headings = list.headings();
    for (int column = 0; column < headings.size(); column++) {
      columns.putIfAbsent(Headings.key(headings.get(column)), column);
    }
    if (kind != Kind.REMINDER && !(columns.containsKey("code") && columns.containsKey("link"))) {
      throw new IllegalArgumentException(
          list.file() + " has no codes and links. Name the file that `quorate roll issue` wrote.");
    }
    for (Path file : templateFiles) {
      add(Template.read(file));
    }
    if (templates.isEmpty()) {
      add(Template.builtIn(kind.name().toLowerCase(Locale.ROOT)));
    }
  }

  /** Leaves out everyone who is not in this other list. */
  public void restrictTo(MemberList others) throws IOException {
    Set<String> ids = new HashSet<>();
    others.forEach("Reading " + others.file(), Progress.NONE, member -> ids.add(member.id()));
    only = ids;
  }

  private void add(Template template) {
    Definition d = manifest.definition();
    Map<String, String> values =
        Map.of(
            "title",
                Wording.find(d.wordings(), template.language().toLanguageTag())
                    .map(Wording::title)
                    .orElse(d.title()),
            "opens", when(d.opens(), d, template.language()),
            "closes", when(deadline, d, template.language()));
    Set<String> known = new TreeSet<>(columns.keySet());
    known.addAll(values.keySet());
    known.addAll(
        columns.containsKey("link")
            ? List.of("memberid", "name", "site")
            : List.of("memberid", "name"));
    String fault = null;
    Set<String> used = Template.slots(template.subject() + "\n" + template.body());
    if (!known.containsAll(used)) {
      used.removeAll(known);
      fault =
          "asks for %s, but there are only %s"
              .formatted(
                  DisplayText.quoted(List.copyOf(used)), DisplayText.quoted(List.copyOf(known)));
    } else if (holdsCode(template.subject())) {
      fault = "has the code in its subject, which mail servers log and locked phones show";
    } else if (kind != Kind.REMINDER && !holdsCode(template.body())) {
      fault = "has neither {{link}} nor {{code}}";
    } else if (templates.stream().anyMatch(other -> other.language().equals(template.language()))) {
      fault =
          "is a second template for %s. Name each for its language, as in cy.txt"
              .formatted(template.language().getDisplayName(Locale.ENGLISH));
    }
    if (fault != null) {
      throw new IllegalArgumentException(template.source() + " " + fault + ".");
    }
    templates.add(template);
    electionValues.put(template, values);
  }

  private static boolean holdsCode(String text) {
    Set<String> slots = Template.slots(text);
    return slots.contains("code") || slots.contains("link");
  }

  private static String when(Instant time, Definition d, Locale language) {
    OffsetDateTime local = Zones.at(time, d.zone());
    return "%s, %s (%s)"
        .formatted(
            DateTimeFormatter.ofLocalizedDate(FormatStyle.FULL)
                .withLocale(language.equals(Locale.ENGLISH) ? Locale.UK : language)
                .format(local),
            DateTimeFormatter.ofPattern("HH:mm", Locale.ROOT).format(local),
            d.zone().getId());
  }

  void forEach(String what, Progress progress, MemberList.Visitor visitor) throws IOException {
    Set<String> wanted = only;
    list.forEach(
        what,
        progress,
        member -> {
          if (wanted == null || wanted.contains(member.id())) {
            visitor.visit(member);
          }
        });
  }

  /** Checks the whole file before anything goes out, and returns warnings. */
  public List<String> check(Progress progress) throws IOException {
    var _ = list.checkAgain(progress);
    Map<String, Integer> unserved = new LinkedHashMap<>();
    forEach(
        "Checking the codes",
        progress,
        member -> {
          requireOwnCode(member);
          if (!member.language().isEmpty() && templateIn(member.language()).isEmpty()) {
            unserved.merge(member.language(), 1, Integer::sum);
          }
        });
    return unserved.entrySet().stream()
        .limit(20)
        .map(
            e ->
                "%s members with the language %s get %s"
                    .formatted(
                        DisplayText.count(e.getValue()),
                        DisplayText.quoted(e.getKey()),
                        templates.getFirst().source()))
        .toList();
  }

  private void requireOwnCode(Member member) {
    if (columns.containsKey("link") && columns.containsKey("code")) {
      String code = cell(member, "code");
      try {
        var _ = Credential.parse(manifest, code);
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            member.about("has a code that is not of this election."), e);
      }
      if (!cell(member, "link").endsWith("#" + code)) {
        throw new IllegalArgumentException(member.about("has a link that does not hold her code."));
      }
    }
  }

  Words words(Member member) {
    return words(
        templateIn(member.language()).orElse(templates.getFirst()), member, cell(member, "code"));
  }

  /** This member's words in every language, with a code that cannot vote. */
  List<Words> samples(Member member) {
    return templates.stream().map(template -> words(template, member, SAMPLE_CODE)).toList();
  }

  private Words words(Template template, Member member, String code) {
    Map<String, String> election = electionValues.getOrDefault(template, Map.of());
    String site = cell(member, "link").split("#", 2)[0];
    UnaryOperator<String> values =
        key ->
            switch (key) {
              case "code" -> code;
              case "link" -> site + "#" + code;
              case "site" -> site;
              case "memberid" -> DisplayText.fromCell(member.id());
              case "name" -> name(member);
              default -> election.getOrDefault(key, cell(member, key));
            };
    return new Words(
        template.language(),
        Template.fill(template.subject(), values),
        Template.fill(template.body(), values));
  }

  static String name(Member member) {
    return DisplayText.fromCell(member.name());
  }

  String cell(Member member, String key) {
    return DisplayText.fromCell(member.cell(columns.getOrDefault(key, -1)));
  }

  /** The keys of the file's headings, in their order. */
  Set<String> keys() {
    return columns.keySet();
  }

  private Optional<Template> templateIn(String language) {
    return templateOfCell.computeIfAbsent(
        language, cell -> Wording.find(templates, Template::language, cell));
  }
}
