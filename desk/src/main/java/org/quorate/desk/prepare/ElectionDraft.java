package org.quorate.desk.prepare;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.quorate.election.DisplayText;
import org.quorate.election.NewThreshold;
import org.quorate.election.standing.Organisation;
import org.quorate.memberlist.SectionNames;
import org.quorate.protocol.definition.ListColumns;
import org.quorate.setup.electionfile.ElectionFile;
import org.quorate.setup.electionfile.StandIns;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.toml.TomlMapper;

/**
 * An election file that a program edits. It may be unfinished, and it keeps every setting that it
 * does not know. It keeps no comments. {@link ElectionFile} alone says whether it is valid.
 */
public final class ElectionDraft {
  private static final TomlMapper TOML = new TomlMapper();
  private static final String CARD = "card";

  static final String HOST = "host";

  final ObjectNode top;

  private ElectionDraft(ObjectNode top) {
    this.top = top;
  }

  /** With room for one question, and for the fewest organisations of which one may fail. */
  public static ElectionDraft blank() {
    return new ElectionDraft(
        tree(
            "version = 1\n[[question]]\n"
                + "[[authority]]\n".repeat(3)
                + "[[replica]]\n".repeat(4)));
  }

  /**
   * With these standing services: all that offer it as replicas, and as many of the first that
   * offer it as authorities as that board allows. An even number would withstand no more failures.
   */
  public static ElectionDraft among(List<Organisation> usual) {
    ElectionDraft draft = new ElectionDraft(tree("version = 1\n[[question]]\n"));
    draft.seat(usual);
    return draft;
  }

  /** The authorities that {@link #among} takes. */
  public static List<Organisation> authoritiesAmong(List<Organisation> usual) {
    List<Organisation> replicas = usual.stream().filter(Organisation::isReplica).toList();
    List<Organisation> offering = usual.stream().filter(Organisation::isAuthority).toList();
    int count = 1;
    while (count + 2 <= offering.size()
        && NewThreshold.replicasNeeded((count + 2) / 2 + 1) <= replicas.size()) {
      count += 2;
    }
    return offering.stream().limit(count).toList();
  }

  /** Puts these in place of its organisations, as {@link #among} does. */
  void seat(List<Organisation> usual) {
    top.remove(List.of("authority", "replica"));
    authoritiesAmong(usual)
        .forEach(one -> top.withArrayProperty("authority").addObject().put(HOST, one.line()));
    usual.stream()
        .filter(Organisation::isReplica)
        .forEach(one -> top.withArrayProperty("replica").addObject().put(HOST, one.line()));
  }

  boolean hasSeated(List<Organisation> usual) {
    ObjectNode wanted = among(usual).top;
    return Stream.of("authority", "replica")
        .allMatch(list -> top.path(list).equals(wanted.path(list)));
  }

  /** In its first language, or empty. */
  public String title() {
    JsonNode title = top.path("title");
    return (title.isObject() ? title.valueStream().findFirst().orElse(title) : title).asString("");
  }

  /** Whether its organisations are standing services. */
  public boolean namesHosts() {
    return Stream.of("authority", "replica")
        .flatMap(list -> top.path(list).valueStream())
        .anyMatch(table -> table.has(HOST));
  }

  public static ElectionDraft read(Path file) throws IOException {
    return parse(file, ElectionFile.text(file));
  }

  /** Refuses only what is not TOML. */
  public static ElectionDraft parse(Path file, String text) throws IOException {
    try {
      return new ElectionDraft(tree(text));
    } catch (JacksonException e) {
      // The election file's own reader fails too, with the line and a hint.
      var _ = ElectionFile.read(file, text, new StandIns(), new byte[32]);
      throw e;
    }
  }

  private static ObjectNode tree(String text) {
    return TOML.readValue(text, ObjectNode.class);
  }

  /** The settings, and then each list of tables as [[tables]], which people can edit. */
  public String text() {
    ObjectNode settings = top.objectNode();
    StringBuilder tables = new StringBuilder();
    for (var setting : top.properties()) {
      JsonNode value = setting.getValue();
      if (setting.getKey().matches("[a-z]+")
          && value.isArray()
          && !value.isEmpty()
          && value.valueStream().allMatch(JsonNode::isObject)) {
        for (JsonNode table : value) {
          tables.append("\n[[").append(setting.getKey()).append("]]\n").append(lines(table));
        }
      } else {
        settings.set(setting.getKey(), value);
      }
    }
    return lines(settings) + tables;
  }

  private static String lines(JsonNode table) {
    return table.isEmpty() ? "" : TOML.writeValueAsString(table);
  }

  /** Empty unless it is one text. */
  public String get(String setting) {
    return top.path(setting).isString() ? top.get(setting).asString() : "";
  }

  public void set(String setting, String text) {
    top.put(setting, text);
  }

  /** Has every party that was named by its card invited instead, so that it brings new keys. */
  public void forgetCards() {
    if (top.has("officer_card")) {
      top.put("invite_officer", true);
    }
    for (String setting : List.copyOf(top.propertyNames())) {
      for (JsonNode party : top.get(setting)) {
        if (party instanceof ObjectNode table) {
          table.remove(CARD);
        }
      }
      if (setting.endsWith("_" + CARD)) {
        top.remove(setting);
      }
    }
  }

  /**
   * Takes the sections that are gone out of each question, and leaves out a question that only they
   * were asked. Returns a note for each such question.
   */
  public List<String> fitQuestionsToSections() {
    Set<String> present = new HashSet<>();
    top.path("section").forEach(section -> present.add(SectionNames.key(nameOf(section))));
    List<String> notes = new ArrayList<>();
    if (top.get("question") instanceof ArrayNode questions) {
      ArrayNode kept = top.putArray("question");
      for (int q = 0; q < questions.size(); q++) {
        if (questions.get(q).get("sections") instanceof ArrayNode asked
            && asked
                .removeIf(name -> !present.contains(SectionNames.key(name.asString(""))))
                .isEmpty()) {
          notes.add("question %d is left out, since all its sections are gone.".formatted(q + 1));
        } else {
          kept.add(questions.get(q));
        }
      }
    }
    return notes;
  }

  /** Whether its one question is still the empty one that it began with. */
  public boolean asksNothingYet() {
    return top.path("question").equals(blank().top.path("question"));
  }

  public boolean invitesOfficer() {
    return top.path("invite_officer").asBoolean(false);
  }

  public ListColumns columns() {
    return new ListColumns(get("section_column"), get("weight_column"));
  }

  /** An empty heading removes its setting. */
  void setColumns(ListColumns columns) {
    setOrRemove("section_column", columns.section());
    setOrRemove("weight_column", columns.weight());
  }

  private void setOrRemove(String setting, String text) {
    if (text.isEmpty()) {
      top.remove(setting);
    } else {
      set(setting, text);
    }
  }

  /**
   * Takes the number of members, and of each section and weight, from a list. A section keeps its
   * other settings. Returns a note for each section that is new or gone.
   *
   * @param census what {@link Census#tables} gives for that list
   */
  public List<String> count(String census) {
    ObjectNode counted = tree(census);
    Map<String, ObjectNode> earlier = new LinkedHashMap<>();
    for (JsonNode section : top.path("section")) {
      if (section instanceof ObjectNode table) {
        earlier.put(SectionNames.key(nameOf(table)), table);
      }
    }
    boolean isDivided = counted.has("section_column");
    ObjectNode only =
        !isDivided && earlier.size() == 1
            ? earlier.remove(earlier.keySet().iterator().next())
            : null;
    boolean hadSections = !earlier.isEmpty();
    List<String> notes = new ArrayList<>();
    ArrayNode sections = top.arrayNode();
    int members = 0;
    for (JsonNode found : counted.path("section")) {
      ObjectNode section = isDivided ? earlier.remove(SectionNames.key(nameOf(found))) : only;
      if (section == null) {
        section = top.objectNode().put("name", nameOf(found));
        if (isDivided && hadSections) {
          notes.add("the section " + DisplayText.quoted(nameOf(found)) + " is new.");
        }
      }
      copy(found, section, "members", "weights");
      sections.add(section);
      members += found.path("members").asInt();
    }
    for (ObjectNode gone : earlier.values()) {
      notes.add("the section " + DisplayText.quoted(nameOf(gone)) + " is gone, with its settings.");
    }
    top.put("members", members);
    copy(counted, top, "section_column", "weight_column");
    if (isDivided || counted.has("weight_column") || only != null) {
      top.set("section", sections);
    } else {
      top.remove("section");
    }
    return notes;
  }

  /** A line for each section, so that a misspelt one stands out. */
  List<String> sections() {
    return top.path("section")
        .valueStream()
        .map(
            one ->
                "Section %s: %d"
                    .formatted(DisplayText.quoted(nameOf(one)), one.path("members").asInt(0)))
        .toList();
  }

  private static String nameOf(JsonNode section) {
    return section.path("name").asString("");
  }

  private static void copy(JsonNode from, ObjectNode to, String... settings) {
    for (String setting : settings) {
      if (from.has(setting)) {
        to.set(setting, from.get(setting));
      } else {
        to.remove(setting);
      }
    }
  }
}
