package org.quorate.desk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.quorate.registrar.OpenRoll.assertRefused;

import com.nimbusds.jose.JWSAlgorithm;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  @TempDir Path dir;
  private final List<String> warnings = new ArrayList<>();

  private Portal portalOf(MockProvider provider) throws IOException {
    Path secret = Files.writeString(dir.resolve("secret"), "secret");
    return new Portal(
        new Portal.Client(provider.issuer, "desk", secret, "sub", ""),
        URI.create("http://localhost/"),
        warnings::add);
  }

  private static Optional<String> signIn(Portal portal) throws IOException {
    Map<String, String> asked =
        PageCall.parse(portal.signInPage("hers").orElseThrow().getRawQuery());
    return portal.memberId(
        "hers", asked.getOrDefault("state", ""), asked.getOrDefault("nonce", ""));
  }

  /** B1741. The sign-in's page explains only an IOException. */
  @Test
  void anAnswerWithNoIdTokenSignsNobodyIn() throws Exception {
    try (MockProvider provider = new MockProvider()) {
      provider.givesIdToken = false;
      Portal portal = portalOf(provider);
      assertEquals(
          "the portal's answer has no ID token",
          assertThrows(IOException.class, () -> signIn(portal)).getMessage());
    }
  }

  /** B2047. */
  @ParameterizedTest
  @ValueSource(ints = {200, 404, 503})
  void theDeskStartsWhileTheProviderIsDown(int status) throws Exception {
    try (MockProvider provider = new MockProvider()) {
      provider.down = status;
      Portal portal = portalOf(provider);
      assertEquals(Optional.empty(), portal.signInPage("hers"));
      assertEquals(1, warnings.size(), warnings.toString());
      provider.down = 0;
      assertEquals(Optional.of("M1"), signIn(portal));
    }
  }

  /** B2048. */
  @ParameterizedTest
  @ValueSource(strings = {"ES256", "PS256", "RS512"})
  void itSignsInAsTheProviderAsks(String algorithm) throws Exception {
    try (MockProvider provider = new MockProvider()) {
      provider.settings.put("id_token_signing_alg_values_supported", List.of(algorithm));
      provider.settings.put("token_endpoint_auth_methods_supported", List.of("client_secret_post"));
      provider.wantsSecretInForm = true;
      provider.algorithm = JWSAlgorithm.parse(algorithm);
      Portal portal = portalOf(provider);
      assertEquals(Optional.of("M1"), signIn(portal));
      provider.algorithm = JWSAlgorithm.RS256;
      assertRefused("signed with none of", () -> signIn(portal));
    }
  }

  /** B2048. */
  @ParameterizedTest
  @CsvSource({
    "id_token_signing_alg_values_supported, HS256, signs ID tokens with none of",
    "id_token_signing_alg_values_supported, none, signs ID tokens with none of",
    "token_endpoint_auth_methods_supported, private_key_jwt, takes neither"
  })
  void aProviderThatItCannotUseIsRefusedAtTheStart(String setting, String only, String why)
      throws Exception {
    try (MockProvider provider = new MockProvider()) {
      provider.settings.put(setting, List.of(only));
      assertRefused(why, () -> portalOf(provider));
    }
  }

  /** B2048. */
  @Test
  void aClockMayBeMinutesOutAndNoMore() throws Exception {
    try (MockProvider provider = new MockProvider()) {
      Portal portal = portalOf(provider);
      long now = Instant.now().getEpochSecond();
      provider.claims.put("iat", now + 200);
      assertEquals(Optional.of("M1"), signIn(portal));
      provider.claims.putAll(Map.of("iat", now - 3600, "exp", now - 600));
      assertRefused("Expired", () -> signIn(portal));
    }
  }

  /** B2048. */
  @Test
  void aTokenForAnotherClientSignsNobodyIn() throws Exception {
    try (MockProvider provider = new MockProvider()) {
      Portal portal = portalOf(provider);
      provider.claims.put("azp", "desk");
      assertEquals(Optional.of("M1"), signIn(portal));
      provider.claims.put("azp", "shop");
      assertRefused("another client", () -> signIn(portal));
      provider.claims.put("aud", List.of("desk", "shop"));
      assertRefused("not valid", () -> signIn(portal));
    }
  }

  @Test
  void aListOfOneIdIsThatId() throws IOException {
    assertEquals("7", Portal.idIn(Map.of("member", List.of("7")), "member"));
    assertRefused("no id", () -> Portal.idIn(Map.of("member", List.of("7", "8")), "member"));
  }
}
