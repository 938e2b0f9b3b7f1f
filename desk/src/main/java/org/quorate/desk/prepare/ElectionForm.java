package org.quorate.desk.prepare;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.quorate.base.Require;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * An {@link ElectionDraft} as a form's fields. A setting changes only if its field comes back with
 * another text than it showed. So the form cannot drop or bend a setting that it does not show, or
 * shows badly.
 */
public final class ElectionForm {
  public static final List<String> LISTS = List.of("question", "authority", "replica");
  private static final String OPTIONS = "options";

  /** The field of a question's new options ends so. */
  public static final String NEW_OPTIONS = "new_options";

  /** The box that removes a table ends so. */
  public static final String REMOVE = "remove";

  /** One field. Its language is empty unless the setting has several. */
  public record Field(String name, FormSetting setting, String language, String value) {}

  /** One table of a list. Each of its fields' names starts with {@code prefix}. */
  public record Table(String prefix, List<Field> fields, List<Table> options) {}

  private final ObjectNode top;
  private final List<String> languages;
  private final boolean namesHosts;

  /** It edits the draft itself. */
  public ElectionForm(ElectionDraft draft) {
    top = draft.top;
    namesHosts = draft.namesHosts();
    languages = top.path("languages").valueStream().map(ElectionForm::shown).toList();
    if (!top.has("question") && top.has("questions")) {
      top.set("question", top.remove("questions"));
      spellOut(top.get("question"));
    }
    top.path("question").forEach(question -> spellOut(question.path(OPTIONS)));
  }

  private List<FormSetting> ownSettings() {
    return namesHosts ? FormSetting.HOSTED_ELECTION : FormSetting.ELECTION;
  }

  private List<FormSetting> settingsOf(String list) {
    return FormSetting.of(
        namesHosts && list.matches("authority|replica") ? ElectionDraft.HOST : list);
  }

  /** Turns each bare text of a list, translated or not, into a table. */
  private static void spellOut(JsonNode items) {
    for (int i = 0; items instanceof ArrayNode list && i < list.size(); i++) {
      JsonNode item = list.get(i);
      if (FormSetting.of(OPTIONS).stream().noneMatch(setting -> item.has(setting.name()))) {
        list.set(i, list.objectNode().set("text", item));
      }
    }
  }

  /**
   * What the fields that are named by a number stand for: the languages, and each list's tables.
   */
  public String places() {
    return languages + LISTS.stream().map(list -> top.path(list).toString()).collect(joining("\n"));
  }

  /** All that the form shows. The rest of the file may change while she types. */
  public String contents() {
    return places()
        + fields().stream().map(field -> top.arrayNode().add(field.name).add(field.value)).toList();
  }

  public List<Field> fields() {
    return fields(top, "", ownSettings());
  }

  public List<Table> tables(String list) {
    return tables(top, "", list);
  }

  private List<Table> tables(JsonNode owner, String outer, String list) {
    List<Table> tables = new ArrayList<>();
    for (int i = 0; i < owner.path(list).size(); i++) {
      if (owner.path(list).path(i) instanceof ObjectNode table) {
        String prefix = prefix(outer, list, i);
        tables.add(
            new Table(
                prefix, fields(table, prefix, settingsOf(list)), tables(table, prefix, OPTIONS)));
      }
    }
    return tables;
  }

  private static String prefix(String outer, String list, int index) {
    return outer + list + (index + 1) + "_";
  }

  private List<Field> fields(ObjectNode table, String prefix, List<FormSetting> settings) {
    return settings.stream().flatMap(setting -> fieldsOf(table, prefix, setting).stream()).toList();
  }

  private List<Field> fieldsOf(ObjectNode table, String prefix, FormSetting setting) {
    JsonNode value = table.path(setting.name());
    String name = prefix + setting.name();
    Set<String> tags = new LinkedHashSet<>(languages.size() > 1 ? languages : List.of());
    tags.addAll(value.propertyNames());
    if (!setting.isTranslated() || tags.isEmpty()) {
      return List.of(new Field(name, setting, "", shown(value)));
    }
    List<Field> fields = new ArrayList<>();
    for (String tag : tags) {
      fields.add(
          new Field(
              name + (fields.size() + 1),
              setting,
              tag,
              shown(value.isObject() ? value.path(tag) : value)));
    }
    return fields;
  }

  /** As a browser sends it back. */
  private static String shown(JsonNode value) {
    String text =
        value.isArray()
            ? value.valueStream().map(ElectionForm::shown).collect(joining("\n"))
            : value.asString("");
    return text.lines().collect(joining("\n")).strip();
  }

  /** Takes a submitted form, in which a box that is not ticked is missing. */
  public void apply(Map<String, String> typed) {
    apply(top, "", ownSettings(), typed);
    LISTS.forEach(list -> applyToList(top, "", list, typed));
  }

  /** Adds an empty table to one of the {@link #LISTS}, and returns its prefix. */
  public String add(String list) {
    ArrayNode tables = listOf(top, list);
    tables.addObject();
    return prefix("", list, tables.size() - 1);
  }

  private static ArrayNode listOf(ObjectNode owner, String name) {
    Require.that(
        !owner.has(name) || owner.get(name).isArray(),
        name + " must be a list. Correct it in the file's text.");
    return owner.withArrayProperty(name);
  }

  private void applyToList(ObjectNode owner, String outer, String name, Map<String, String> typed) {
    if (!(owner.get(name) instanceof ArrayNode list)) {
      return;
    }
    for (int i = list.size() - 1; i >= 0; i--) {
      String prefix = prefix(outer, name, i);
      if (typed.containsKey(prefix + REMOVE)) {
        list.remove(i);
      } else if (list.get(i) instanceof ObjectNode table) {
        apply(table, prefix, settingsOf(name), typed);
        applyToList(table, prefix, OPTIONS, typed);
        lines(typed.getOrDefault(prefix + NEW_OPTIONS, ""))
            .forEach(option -> listOf(table, OPTIONS).add(option));
        if (name.equals(OPTIONS)) {
          shorten(list, i);
        }
      }
    }
    if (list.isEmpty()) {
      owner.remove(name);
    }
  }

  /** An option with only a text is that text, and one with nothing is gone. */
  private static void shorten(ArrayNode options, int index) {
    JsonNode option = options.get(index);
    if (option.isEmpty()) {
      options.remove(index);
    } else if (option.size() == 1 && option.has("text")) {
      options.set(index, option.get("text"));
    }
  }

  private void apply(
      ObjectNode table, String prefix, List<FormSetting> settings, Map<String, String> typed) {
    for (FormSetting setting : settings) {
      List<Field> fields = fieldsOf(table, prefix, setting);
      if (fields.stream().allMatch(field -> answer(field, typed).equals(field.value))) {
        continue;
      }
      ObjectNode given = table.objectNode();
      for (Field field : fields) {
        if (!answer(field, typed).isEmpty()) {
          given.set(field.language, value(setting, answer(field, typed)));
        }
      }
      if (given.isEmpty()) {
        table.remove(setting.name());
      } else if (given.has("") || (given.size() == 1 && languages.size() < 2)) {
        table.set(setting.name(), given.iterator().next());
      } else {
        table.set(setting.name(), given);
      }
    }
  }

  private static String answer(Field field, Map<String, String> typed) {
    boolean wasTicked = field.setting.type() == FormSetting.Type.FLAG && field.value.equals("true");
    return typed.getOrDefault(field.name, wasTicked ? "" : field.value);
  }

  private JsonNode value(FormSetting setting, String text) {
    return switch (setting.type()) {
      case FLAG -> top.booleanNode(true);
      case NUMBER ->
          text.matches("\\d{1,9}") ? top.numberNode(Integer.parseInt(text)) : top.stringNode(text);
      case LINES -> top.arrayNode().addAll(lines(text).map(top::stringNode).toList());
      case TEXT, WORDS, PROSE, CHOICE, PICTURE -> top.stringNode(text);
    };
  }

  private static Stream<String> lines(String text) {
    return text.lines().map(String::strip).filter(line -> !line.isEmpty());
  }
}
