package org.quorate.organiser.electionfile;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.quorate.election.SafeText;
import org.quorate.organiser.DisplayText;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** One table of the election file. Its complaints name the setting and what it should be. */
final class Section {
  private final String where;
  private final JsonNode table;

  /** Refuses any setting that is not known, since it may be a misspelt one that matters. */
  Section(String where, JsonNode table, Set<String> known) {
    this.where = where;
    this.table = table;
    for (String name : table.propertyNames()) {
      if (!known.contains(name)) {
        throw wrong(
            SafeText.spelled(name),
            "is not a setting here. These are: " + String.join(", ", new TreeSet<>(known)));
      }
    }
  }

  boolean has(String name) {
    return table.has(name);
  }

  String text(String name) {
    return get(name, Section::isText, "text in quotes").asString().strip();
  }

  List<String> texts(String name) {
    JsonNode list = get(name, listOf(Section::isText), "a list of texts, as in [\"one\", \"two\"]");
    return list.valueStream().map(text -> text.asString().strip()).toList();
  }

  /** A text or a number, as it is written. */
  String shown(String name) {
    return get(name, JsonNode::isValueNode, "one value").asString().strip();
  }

  /** One text, or a table with a text for each of the languages, which come in their order. */
  List<String> translated(String name, List<String> languages) {
    return translated(name, get(name, Section::isTranslatable, "text in quotes"), languages);
  }

  /**
   * The tables of a list. An item that has none of the known settings is a text, and stands for a
   * table with only the setting {@code text}.
   */
  List<Section> items(String name, Set<String> known) {
    Predicate<JsonNode> isTable = item -> known.stream().anyMatch(item::has);
    JsonNode list =
        get(
            name,
            listOf(isTable.or(Section::isTranslatable)),
            "a list of texts, as in [\"one\", \"two\"]");
    return IntStream.range(0, list.size())
        .mapToObj(
            i -> {
              JsonNode item = list.get(i);
              JsonNode own =
                  isTable.test(item)
                      ? item
                      : JsonNodeFactory.instance.objectNode().set("text", item);
              return new Section(where + name + ", item " + (i + 1) + ": ", own, known);
            })
        .toList();
  }

  private List<String> translated(String name, JsonNode text, List<String> languages) {
    if (text.isString()) {
      return List.of(text.asString().strip());
    }
    if (languages.equals(List.of(""))) {
      throw wrong(name, "has translations. Name them first, as in languages = [\"en\", \"fr\"].");
    }
    if (!Set.copyOf(text.propertyNames()).equals(Set.copyOf(languages))) {
      throw wrong(
          name,
          "must have a text in each of %s, and has %s."
              .formatted(
                  DisplayText.quoted(languages),
                  DisplayText.quoted(List.copyOf(text.propertyNames()))));
    }
    return languages.stream().map(language -> text.get(language).asString().strip()).toList();
  }

  int number(String name) {
    return get(name, JsonNode::isInt, "a whole number without quotes").asInt();
  }

  int number(String name, int otherwise) {
    return has(name) ? number(name) : otherwise;
  }

  boolean flag(String name) {
    return has(name) && get(name, JsonNode::isBoolean, "true or false").asBoolean();
  }

  List<Section> sections(String name, Set<String> known) {
    JsonNode list = get(name, listOf(JsonNode::isObject), "tables, each under [[" + name + "]]");
    return IntStream.range(0, list.size())
        .mapToObj(i -> new Section(where + name + " " + (i + 1) + ": ", list.get(i), known))
        .toList();
  }

  IllegalArgumentException wrong(String name, String complaint) {
    return new IllegalArgumentException(where + name + " " + complaint);
  }

  private JsonNode get(String name, Predicate<JsonNode> valid, String form) {
    if (has(name) && table.get(name).isString() && table.get(name).asString().isBlank()) {
      throw wrong(name, "is empty. Give it as " + form + ".");
    }
    if (!has(name) || !valid.test(table.get(name))) {
      throw wrong(name, (has(name) ? "must be " : "is missing. Give it as ") + form + ".");
    }
    return table.get(name);
  }

  private static boolean isTranslatable(JsonNode node) {
    return isText(node) || (node.isObject() && node.valueStream().allMatch(Section::isText));
  }

  private static boolean isText(JsonNode node) {
    return node.isString() && !node.asString().isBlank();
  }

  private static Predicate<JsonNode> listOf(Predicate<JsonNode> item) {
    return node -> node.isArray() && !node.isEmpty() && node.valueStream().allMatch(item);
  }
}
