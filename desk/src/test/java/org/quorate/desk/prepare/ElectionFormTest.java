package org.quorate.desk.prepare;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class ElectionFormTest {
  /** It has settings that the form does not show, or that no release knows, at every depth. */
  private static final String FILE =
      """
      version = 1
      languages = ["en", "fr"]
      title = "AGM"
      closes = 2030-10-27T01:30:00+01:00
      time_zone = "-07:00"
      paper = true
      invite_officer = false
      unheard_of = { deep = [1, { er = "x" }], empty = {} }
      section = [{ name = "South", members = 3, weights = { 5 = 3 } }]
      authority = [{ name = "A", servers = ["a:1", "a:2"], counter = "a:3" }, { name = "B", card = "b" }]

      [[question]]
      text = { en = "Chair", fr = "Présidence" }
      method = "condorcet"
      novel = 7
      options = ["Ada", { text = "Bo", pronouns = "he" }, { en = "Nobody", fr = "Personne" }]
      """;

  private static ElectionDraft draft(String text) throws IOException {
    return ElectionDraft.parse(Path.of("election.toml"), text);
  }

  /** Sends the form back as a browser would, with these fields changed, and reads the new file. */
  private static ElectionDraft submit(String text, Map<String, String> changes) throws IOException {
    ElectionDraft draft = draft(text);
    ElectionForm form = new ElectionForm(draft);
    Map<String, String> typed = new HashMap<>();
    Stream.concat(
            form.fields().stream(),
            ElectionForm.LISTS.stream()
                .flatMap(list -> form.tables(list).stream())
                .flatMap(table -> Stream.concat(Stream.of(table), table.options().stream()))
                .flatMap(table -> table.fields().stream()))
        .filter(
            field ->
                field.setting().type() != FormSetting.Type.FLAG || field.value().equals("true"))
        .forEach(field -> assertNull(typed.put(field.name(), field.value())));
    typed.putAll(changes);
    form.apply(typed);
    return draft(draft.text());
  }

  @Test
  void anUntouchedFormChangesNothing() throws IOException {
    assertEquals(draft(FILE).top, submit(FILE, Map.of()).top);
  }

  @Test
  void anEditChangesOnlyWhatWasEdited() throws IOException {
    Map<String, String> changes =
        Map.of(
            "title2", "AG",
            "spare_codes", "12",
            "closes", "",
            "question1_options1_remove", "on",
            "question1_new_options", "Cy\n\n Di ",
            "authority1_remove", "on");
    String wanted =
        FILE.replace("title = \"AGM\"", "title = { en = 'AGM', fr = 'AG' }\nspare_codes = 12")
            .replaceFirst("closes.*", "")
            .replace("\"Ada\", ", "")
            .replace("\"Personne\" }", "\"Personne\" }, 'Cy', 'Di'")
            .replaceFirst("\\{ name = \"A\".*?}, ", "");
    assertEquals(draft(wanted).top, submit(FILE, changes).top);
  }

  @Test
  void shortQuestionsBecomeTablesAndABoxCanBeCleared() throws IOException {
    ElectionDraft tables =
        submit(
            "questions = ['A?', { text = 'B?', link = 'x' }]", Map.of("question2_abstain", "true"));
    assertEquals(
        draft("question = [{ text = 'A?' }, { text = 'B?', link = 'x', abstain = true }]").top,
        tables.top);
    new ElectionForm(tables).apply(Map.of());
    assertEquals(
        draft("question = [{ text = 'A?' }, { text = 'B?', link = 'x' }]").top, tables.top);
  }

  @Test
  void whateverIsTypedStaysText() throws IOException {
    List<String> pieces =
        List.of(
            "'", "\"", "\\", "\n", "\t", "#", "=", "[[x]]", "'''", "é", "😀", "\0", "\177",
            "\u0085", " ");
    Random random = new Random(1);
    for (int run = 0; run < 300; run++) {
      String text =
          random.ints(6, 0, pieces.size()).mapToObj(pieces::get).collect(joining("", "a", "z"));
      JsonNode top = submit(FILE, Map.of("colour", text, "question1_options2_text1", text)).top;
      assertEquals(text, top.get("colour").asString());
      assertEquals(text, top.at("/question/0/options/1/text/en").asString());
      assertEquals(draft(FILE).top.size() + 1, top.size());
    }
  }

  @Test
  void aSettingOfTheWrongShapeStillGivesAForm() throws IOException {
    for (String key :
        List.of(
            "title", "languages", "question", "authority", "invite_officer", "question.options")) {
      for (String value :
          List.of("3", "1.5", "'x'", "[[1]]", "{ a = { b = 1 } }", "[{ options = 2 }]")) {
        String text = key + " = " + value;
        assertEquals(draft(text).top, submit(text, Map.of()).top);
      }
    }
  }
}
