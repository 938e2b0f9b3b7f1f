package org.quorate.organiser.desk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.quorate.organiser.registrar.OpenRoll.assertRefused;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PortalTest {
  @ParameterizedTest
  @ValueSource(strings = {"email", "phone_number"})
  void anAddressNamesAMemberOnlyOnceItIsVerified(String claim) throws IOException {
    String flag = claim + "_verified";
    assertEquals("hers", Portal.idIn(Map.of(claim, "hers", flag, true), claim));
    assertEquals("hers", Portal.idIn(Map.of(claim, "hers", flag, "true"), claim));
    assertEquals("7", Portal.idIn(Map.of("sub", "7", claim, "hers", flag, false), "sub"));
    assertRefused(flag, () -> Portal.idIn(Map.of(claim, "hers", flag, false), claim));
    assertRefused(flag, () -> Portal.idIn(Map.of(claim, "hers", flag, "false"), claim));
    assertRefused(flag, () -> Portal.idIn(Map.of(claim, "hers"), claim));
  }

  /** B1741. The sign-in's page explains only an IOException. */
  @Test
  void anAnswerWithNoIdTokenSignsNobodyIn(@TempDir Path dir) throws IOException {
    HttpServer provider =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    String issuer = "http://127.0.0.1:" + provider.getAddress().getPort();
    String settings =
        """
        {"issuer": "%1$s", "authorization_endpoint": "%1$s/in", "token_endpoint": "%1$s/token",
         "jwks_uri": "%1$s/keys", "subject_types_supported": ["public"]}
        """
            .formatted(issuer);
    String tokens = "{\"access_token\": \"a\", \"token_type\": \"Bearer\", \"sub\": \"7\"}";
    provider.createContext(
        "/",
        call -> {
          try (call) {
            call.getResponseHeaders().set("Content-Type", "application/json");
            call.sendResponseHeaders(200, 0);
            boolean isToken = call.getRequestURI().getPath().equals("/token");
            call.getResponseBody().write((isToken ? tokens : settings).getBytes(UTF_8));
          }
        });
    provider.start();
    try {
      Path secret = Files.writeString(dir.resolve("secret"), "secret");
      Portal portal =
          new Portal(
              new Portal.Client(URI.create(issuer), "desk", secret, "sub", ""),
              URI.create("http://localhost/"));
      String state = portal.signInPage("hers").getQuery().replaceAll(".*state=([^&]*).*", "$1");
      assertEquals(
          "the portal's answer has no ID token",
          assertThrows(IOException.class, () -> portal.memberId("hers", state, "code"))
              .getMessage());
    } finally {
      provider.stop(0);
    }
  }

  @Test
  void aListOfOneIdIsThatId() throws IOException {
    assertEquals("7", Portal.idIn(Map.of("member", List.of("7")), "member"));
    assertRefused("no id", () -> Portal.idIn(Map.of("member", List.of("7", "8")), "member"));
  }
}
