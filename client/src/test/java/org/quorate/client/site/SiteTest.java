package org.quorate.client.site;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.client.casting.TestElection;
import org.quorate.protocol.Manifest;

class SiteTest {
  private final Manifest manifest = TestElection.SHARED.manifest;

  @Test
  void everyPagePinsTheIdAndMayReachOnlyTheNodes(@TempDir Path folder) throws IOException {
    Site site = Site.direct(manifest, List.of());
    site.writeTo(folder);
    for (String page : new String[] {"index.html", "receipt.html", "status.html"}) {
      String html = Files.readString(folder.resolve(page));
      assertTrue(html.contains("data-election=\"" + manifest.idHex() + "\""));
      assertTrue(
          html.matches("(?s).*connect-src 'self'( https://[ar][1-7]:1| https://a7:2){15};.*"),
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
        IllegalArgumentException.class, () -> Site.direct(manifest, List.of(partial, partial)));
    assertRefused(english.replace("{position}", "{place}"), "check.board");
    assertRefused(english.replace("\"en\"", "\"en_GB\""), "lang");
    Path huge = Files.writeString(folder.resolve("huge"), english + " ".repeat(1 << 20));
    assertThrows(IllegalArgumentException.class, () -> Translation.read(huge));
  }

  private void assertRefused(String texts, String named) {
    var refusal = assertThrows(IllegalArgumentException.class, () -> Translation.parse(texts));
    assertTrue(refusal.getMessage().contains(named), refusal.getMessage());
  }
}
