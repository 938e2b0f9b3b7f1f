package org.quorate.setup.electionfile;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.quorate.election.DisplayText;
import org.quorate.election.SafeText;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** One table of the election file. Its complaints name the setting and what it should be. */
final class TomlTable {
  private final String where;
  private final JsonNode table;

  /** Refuses any setting that is not known, since it may be a misspelt one that matters. */
  TomlTable(String where, JsonNode table, Set<String> known) {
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

  /** The same table, under another name in complaints. */
  TomlTable called(String name) {
    return new TomlTable(name + ": ", table, Set.copyOf(table.propertyNames()));
  }

  boolean has(String name) {
    return table.has(name);
  }

  String text(String name) {
    return get(name, TomlTable::isText, "text in quotes").asString().strip();
  }

  boolean isFalse(String name) {
    return has(name) && table.get(name).isBoolean() && !table.get(name).asBoolean();
  }

  List<String> texts(String name) {
    JsonNode list =
        get(name, listOf(TomlTable::isText), "a list of texts, as in [\"one\", \"two\"]");
    return list.valueStream().map(text -> text.asString().strip()).toList();
  }

  /** A text or a number, as it is written. */
  String shown(String name) {
    return get(name, JsonNode::isValueNode, "one value").asString().strip();
  }

  /** One text, or a table with a text for each of the languages, which come in their order. */
  List<String> translated(String name, List<String> languages) {
    return translated(name, get(name, TomlTable::isTranslatable, "text in quotes"), languages);
  }

  /**
   * The tables of a list. An item that has none of the known settings is a text, and stands for a
   * table with only the setting {@code text}.
   */
  List<TomlTable> items(String name, Set<String> known) {
    Predicate<JsonNode> isTable = item -> known.stream().anyMatch(item::has);
    JsonNode list =
        get(
            name,
            listOf(isTable.or(TomlTable::isTranslatable)),
            "a list of texts, as in [\"one\", \"two\"]");
    return IntStream.range(0, list.size())
        .mapToObj(
            i -> {
              JsonNode item = list.get(i);
              JsonNode own =
                  isTable.test(item)
                      ? item
                      : JsonNodeFactory.instance.objectNode().set("text", item);
              return new TomlTable(where + name + ", item " + (i + 1) + ": ", own, known);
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

  List<Integer> numbers(String name) {
    JsonNode list = get(name, listOf(JsonNode::isInt), "a list of whole numbers, as in [5, 20]");
    return list.valueStream().map(JsonNode::asInt).toList();
  }

  /** A table whose keys and values are all whole numbers from 1. */
  Map<Integer, Integer> counts(String name, String form) {
    Predicate<Map.Entry<String, JsonNode>> valid =
        pair ->
            pair.getKey().matches("[1-9][0-9]{0,8}")
                && pair.getValue().isInt()
                && pair.getValue().asInt() > 0;
    return get(name, node -> node.isObject() && node.propertyStream().allMatch(valid), form)
        .propertyStream()
        .collect(
            Collectors.toMap(
                pair -> Integer.valueOf(pair.getKey()), pair -> pair.getValue().asInt()));
  }

  boolean flag(String name) {
    return has(name) && get(name, JsonNode::isBoolean, "true or false").asBoolean();
  }

  List<TomlTable> tables(String name, Set<String> known) {
    JsonNode list = get(name, listOf(JsonNode::isObject), "tables, each under [[" + name + "]]");
    return IntStream.range(0, list.size())
        .mapToObj(i -> new TomlTable(where + name + " " + (i + 1) + ": ", list.get(i), known))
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
    return isText(node) || (node.isObject() && node.valueStream().allMatch(TomlTable::isText));
  }

  private static boolean isText(JsonNode node) {
    return node.isString() && !node.asString().isBlank();
  }

  private static Predicate<JsonNode> listOf(Predicate<JsonNode> item) {
    return node -> node.isArray() && !node.isEmpty() && node.valueStream().allMatch(item);
  }
}
