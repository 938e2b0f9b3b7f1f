package org.quorate.mail;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.text.Bidi;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.quorate.mail.Messages.Kind;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Languages;
import org.quorate.protocol.definition.Term;
import org.quorate.voter.site.Explanations;
import org.quorate.voter.site.Explanations.Explanation;
import org.quorate.voter.terminal.Pasted;

class MessagesTest extends MailFixture {
  private static final Instant MIDNIGHT = Instant.parse("2030-05-15T00:00:00Z");

  private List<Explanations> about = List.of();

  private Messages messages(Definition definition, Kind kind, String language) throws IOException {
    return new Messages(definition, about, kind, templates, language);
  }

  private static MessageText words(Messages messages, String cell, String registrar) {
    return messages.words(
        messages.find(cell).orElse(messages.usual()),
        MIDNIGHT,
        key -> Map.of("registrar", registrar).getOrDefault(key, "<" + key + ">"));
  }

  private static Definition in(String language) {
    return manifest.definition().with(Term.LANGUAGES, new Languages(language, List.of()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Polish   | en | 14 May 2030, 24:00 (UTC)        | place
          Français | fr | mardi 14 mai 2030, 24:00        | par un modèle
          de-AT    | de | Dienstag, 14. Mai 2030, 24:00   | von einem Sprachmodell
          Spanish  | es | 14 de mayo de 2030, 24:00       | por un modelo
          Cymraeg  | cy | 14 Mai 2030, 24:00              | gan fodel iaith
          """)
  void aMemberGetsHerLanguageAndAMidnightCloseEndsItsOwnDay(
      String cell, String tag, String closes, String mark) throws IOException {
    for (Kind kind : List.of(Kind.CODE, Kind.LETTER)) {
      MessageText words = words(messages(manifest.definition(), kind, ""), cell, "");
      assertEquals(tag, words.language().toLanguageTag());
      assertHolds(closes, words.body());
      assertHolds(mark, words.body());
    }
  }

  @Test
  void withNoLanguageOfHerOwnSheGetsTheElectionsOrTheOneThatIsAskedFor() throws IOException {
    assertEquals(
        Locale.CANADA_FRENCH, words(messages(in("fr-CA"), Kind.CODE, ""), "", "").language());
    assertEquals(Locale.ENGLISH, words(messages(in("pl"), Kind.CODE, ""), "", "").language());
    assertEquals(Locale.GERMAN, words(messages(in("fr"), Kind.CODE, "de"), "", "").language());
    assertThrows(IllegalArgumentException.class, () -> messages(in("fr"), Kind.CODE, "pl"));
    template("brief.txt", "Subject: Ours\n\n{{closes}} {{link}}");
    MessageText own = words(messages(in("de"), Kind.CODE, ""), "fr", "");
    assertEquals("Ours", own.subject());
    assertHolds("Dienstag", own.body());
  }

  @ParameterizedTest
  @EnumSource(Kind.class)
  void theElectionsDescriptionLinkAndContactAreShownAsTheyAreIfItHasThem(Kind kind)
      throws IOException {
    Definition definition = manifest.definition();
    String plain = words(messages(definition, kind, ""), "", "").body();
    assertFalse(plain.contains("Contact") || plain.contains("Read more"), plain);
    var election = new Explanation("Two\n\nparts {{code}} $1", "", null);
    about = List.of(new Explanations("", election, "Al, 0163", List.of(), List.of(), null));
    String end = "\nTwo\n\nparts {{code}} $1\n\nContact: Al, 0163\n";
    assertEquals(plain + end, words(messages(definition, kind, ""), "", "").body());

    template("en.txt", "Subject: a\n\n{{link}}");
    template("de.txt", "Subject: a\n\n{{election_contact}}\n\nMehr: {{election_link}}\n\n{{link}}");
    assertEquals("<link>\n" + end, words(messages(definition, kind, ""), "en", "").body());
    assertEquals("Al, 0163\n\n<link>\n", words(messages(definition, kind, ""), "de", "").body());
  }

  /** The text from left to right, as it is shown in a right-to-left paragraph. */
  private static String shown(String line) {
    Bidi bidi = new Bidi(line, Bidi.DIRECTION_RIGHT_TO_LEFT);
    byte[] levels = new byte[line.length()];
    String[] letters = new String[line.length()];
    for (int i = 0; i < letters.length; i++) {
      levels[i] = (byte) bidi.getLevelAt(i);
      letters[i] = line.substring(i, i + 1);
    }
    Bidi.reorderVisually(levels, 0, letters, 0, letters.length);
    return String.join("", letters);
  }

  @ParameterizedTest
  @CsvSource({"he.txt,הקוד שלך:", "ar.txt,رمزك:"})
  void amongRightToLeftWordsEveryValueReadsAsItWasIssued(String name, String label)
      throws IOException {
    Map<String, String> values =
        Map.of(
            "code", "00000-12345-M3H3V-5HHT9-Y61EZ-AHEZM-9HSV9-77125",
            "link", "https://vote.example.org/#00000-12345",
            "site", "https://vote.example.org/",
            "memberid", "2024-17 B",
            "phone", "+44 20 7946 0000");
    String lines =
        values.keySet().stream()
            .map(key -> "%s {{%s}} %s\n{{%s}}\n".formatted(label, key, label, key))
            .collect(Collectors.joining());
    template(name, "Subject: a\n\n" + lines);
    for (Kind kind : Kind.values()) {
      Messages messages = messages(manifest.definition(), kind, "");
      String body = messages.words(messages.usual(), MIDNIGHT, values::get).body();
      for (String value : values.values()) {
        List<String> with = body.lines().filter(line -> line.contains(value)).toList();
        assertFalse(with.isEmpty());
        with.forEach(line -> assertHolds(value, shown(line)));
        assertFalse(body.contains(value + ReadingOrder.MARK), "a mail program would link the mark");
      }
      String pasted = body.lines().filter(line -> line.contains("77125")).findFirst().orElseThrow();
      assertEquals(values.get("code"), Pasted.code(pasted));
    }
  }

  @Test
  void everyTranslationAsksForWhatTheEnglishDoes() throws IOException {
    List<BuiltIn> all = BuiltIn.all();
    for (BuiltIn words : all) {
      for (String name : all.getFirst().texts().propertyNames()) {
        assertEquals(
            Template.slots(all.getFirst().text(name)), Template.slots(words.text(name)), name);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CODE", "LETTER"})
  void twoRegistrarsMessagesDifferAndSayThatBothCodesAreNeeded(Kind kind) throws IOException {
    Definition two = manifest.definition().with(Term.REGISTRARS, 2);
    assertFalse(words(messages(manifest.definition(), kind, ""), "", "").body().contains("two"));
    Messages builtIn = messages(two, kind, "");
    assertNotEquals(words(builtIn, "", "1").subject(), words(builtIn, "", "2").subject());
    assertHolds("You need two codes", words(builtIn, "", "1").body());
    assertHolds("both of your codes", words(messages(two, Kind.REMINDER, ""), "", "").body());

    template("fr.txt", "Subject: Votre code\n\nBonjour,\n\n{{link}}");
    template("en.txt", "Subject: Part {{registrar}}\n\n{{link}}");
    MessageText french = words(messages(two, kind, ""), "fr", "2");
    assertEquals("[2 sur 2] Votre code", french.subject());
    assertHolds("Bonjour,\n\nIl vous faut deux codes", french.body());
    assertEquals("<link>\n", words(messages(two, kind, ""), "en", "2").body());
  }
}
