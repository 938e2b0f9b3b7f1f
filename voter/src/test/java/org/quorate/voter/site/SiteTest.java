package org.quorate.voter.site;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.protocol.definition.Manifest;

class SiteTest {
  private final Manifest manifest = SampleManifest.make();

  @Test
  void everyPagePinsTheIdAndMayReachOnlyTheNodes(@TempDir Path folder) throws IOException {
    Site site = Site.direct(manifest, List.of(), List.of());
    site.writeTo(folder);
    for (String page : new String[] {"index.html", "receipt.html", "status.html"}) {
      String html = Files.readString(folder.resolve(page));
      assertTrue(html.contains("data-election=\"" + manifest.idHex() + "\""));
      assertTrue(
          html.matches(
              "(?s).*connect-src 'self'( https://(cast.a|a|r)[1-7]:1| https://(cast.)?a7:2){23};.*"),
          html);
      assertFalse(html.contains("{{"));
      assertTrue(html.contains("child-src 'self'"), "Safari 15.4 starts no worker without it");
    }
    assertArrayEquals(manifest.encode(), Files.readAllBytes(folder.resolve("manifest")));
    assertThrows(IOException.class, () -> site.writeTo(folder));
  }

  @Test
  void aTranslationMayLackTextsButNotBreakOne(@TempDir Path folder) throws IOException {
    String english = new String(Site.englishTexts(), UTF_8);
    Translation partial = Translation.parse(english.replace("\"review.cast\"", "\"other\""));
    assertEquals(List.of("review.cast"), partial.missing());
    assertThrows(
        IllegalArgumentException.class,
        () -> Site.direct(manifest, List.of(partial, partial), List.of()));
    assertRefused(english.replace("{position}", "{place}"), "check.board");
    assertRefused(english.replace("\"en\"", "\"en_GB\""), "lang");
    Path huge = Files.writeString(folder.resolve("huge"), english + " ".repeat(1 << 20));
    assertThrows(IllegalArgumentException.class, () -> Translation.read(huge));
  }

  @ParameterizedTest
  @ValueSource(strings = {"fr", "de", "es", "cy"})
  void aShippedLanguageHasEveryTextAndSaysThatAModelTranslatedIt(String tag) throws IOException {
    Translation shipped = Translation.shipped(tag + "-CH").orElseThrow();
    assertEquals(tag, shipped.language().toLanguageTag());
    assertEquals(List.of(), shipped.missing());
    assertTrue(shipped.texts().containsKey("footer.translated"));
  }

  @Test
  void gapsAreFilledInTheSameLanguageAndOnlyThenIsAModelNamed() throws IOException {
    String own = "{\"version\": \"1\", \"lang\": \"%s\", \"questions.yes\": \"Pour\"}";
    Map<String, String> french =
        Translation.textsFor("fr", List.of(Translation.parse(own.formatted("fr"))));
    assertEquals("Pour Non", french.get("questions.yes") + " " + french.get("questions.no"));
    assertNotEquals("", french.get("footer.translated"));
    Map<String, String> italian =
        Translation.textsFor("it", List.of(Translation.parse(own.formatted("it"))));
    assertEquals("No", italian.get("questions.no"));
    Translation whole =
        Translation.parse(Site.text("texts.fr.json").replace("footer.translated", "x"));
    assertEquals("", Translation.textsFor("fr", List.of(whole)).get("footer.translated"));
  }

  private void assertRefused(String texts, String named) {
    var refusal = assertThrows(IllegalArgumentException.class, () -> Translation.parse(texts));
    assertTrue(refusal.getMessage().contains(named), refusal.getMessage());
  }
}
