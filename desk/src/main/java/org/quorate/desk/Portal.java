package org.quorate.desk;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.GeneralException;
import com.nimbusds.oauth2.sdk.ResponseType;
import com.nimbusds.oauth2.sdk.Scope;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.TokenResponse;
import com.nimbusds.oauth2.sdk.auth.Secret;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.State;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.openid.connect.sdk.AuthenticationRequest;
import com.nimbusds.openid.connect.sdk.Nonce;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponse;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponseParser;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Require;
import org.quorate.election.SmallFile;

/**
 * The organisation's own sign-in, by OpenID Connect's code flow with PKCE. A sign-in's state, nonce
 * and verifier all derive from the browser's cookie and a random name that the state carries. So
 * the desk stores nothing for it, and each tab has its own.
 */
public final class Portal {
  static final String RETURN_PATH = "/portal/back";

  /** The claims that OpenID Connect Core, section 5.1, vouches for only with a flag beside them. */
  private static final Set<String> TYPED_BY_USERS = Set.of("email", "phone_number");

  /**
   * How the portal knows the desk.
   *
   * @param claim the ID token's claim that holds a member's id
   * @param scope what to ask for so that it has that claim, with spaces between
   */
  public record Client(URI issuer, String id, Path secretFile, String claim, String scope) {}

  private final Client client;
  private final URI back;
  private final Secret secret;
  private final Consumer<String> warn;
  private final FormSeal seal = new FormSeal();
  private @Nullable OpenIdProvider known;
  private volatile long failedFetches;
  private String lastFailure = "";

  /**
   * Refuses a provider that the desk cannot use. One that does not answer is asked again when a
   * member comes.
   *
   * @param members where members reach the desk
   */
  public Portal(Client client, URI members, Consumer<String> warn) throws IOException {
    this.client = client;
    this.warn = warn;
    back = members.resolve(RETURN_PATH);
    String text = SmallFile.readText(client.secretFile, 4096).strip();
    Require.that(!text.isEmpty(), client.secretFile + " is empty.");
    secret = new Secret(text);
    OpenIdProvider.requireTls(client.issuer);
    try {
      known = new OpenIdProvider(client.issuer, new ClientID(client.id), secret);
    } catch (IOException e) {
      noteFailure(e);
    }
  }

  private synchronized void noteFailure(Exception failure) {
    failedFetches++;
    String cause = String.valueOf(failure.getMessage());
    if (!cause.equals(lastFailure)) {
      lastFailure = cause;
      warn.accept("no member can sign in at the portal until this is over: " + cause);
    }
  }

  /** One thread at a time asks, and those that waited for it share its failure. */
  private Optional<OpenIdProvider> provider() {
    long failedBefore = failedFetches;
    synchronized (this) {
      if (known == null && failedFetches == failedBefore) {
        try {
          known = new OpenIdProvider(client.issuer, new ClientID(client.id), secret);
        } catch (IOException | IllegalArgumentException e) {
          noteFailure(e);
        }
      }
      return Optional.ofNullable(known);
    }
  }

  /** Where to send the browser that has this cookie. Empty while the provider is down. */
  Optional<URI> signInPage(String cookie) {
    String state = state(cookie, PageCall.randomName());
    return provider()
        .map(
            provider ->
                new AuthenticationRequest.Builder(
                        ResponseType.CODE,
                        Scope.parse("openid " + client.scope),
                        new ClientID(client.id),
                        back)
                    .endpointURI(provider.settings.getAuthorizationEndpointURI())
                    .state(new State(state))
                    .nonce(nonce(state))
                    .codeChallenge(verifier(state), CodeChallengeMethod.S256)
                    .build()
                    .toURI());
  }

  private String state(String cookie, String name) {
    return name + "-" + seal.of("state " + name, cookie);
  }

  /** The id of who has signed in, or nothing if this browser began no such sign-in. */
  Optional<String> memberId(String cookie, String state, String code) throws IOException {
    if (code.isEmpty() || !FormSeal.same(state(cookie, state.split("-", 2)[0]), state)) {
      return Optional.empty();
    }
    OpenIdProvider provider = provider().orElseThrow();
    var grant = new AuthorizationCodeGrant(new AuthorizationCode(code), back, verifier(state));
    HTTPRequest request =
        new TokenRequest.Builder(provider.settings.getTokenEndpointURI(), provider.login, grant)
            .build()
            .toHTTPRequest();
    request.setConnectTimeout(OpenIdProvider.TIMEOUT_MILLIS);
    request.setReadTimeout(OpenIdProvider.TIMEOUT_MILLIS);
    request.setFollowRedirects(false);
    try {
      TokenResponse answer = OIDCTokenResponseParser.parse(request.send());
      if (!(answer instanceof OIDCTokenResponse tokens)) {
        throw new IOException("the portal answered " + answer.toErrorResponse().getErrorObject());
      }
      if (tokens.getOIDCTokens().getIDToken() == null) {
        throw new IOException("the portal's answer has no ID token");
      }
      return Optional.of(
          idIn(provider.claimsOf(tokens.getOIDCTokens().getIDToken(), nonce(state)), client.claim));
    } catch (GeneralException | BadJOSEException | JOSEException e) {
      throw new IOException("the portal's answer is not valid: " + e.getMessage(), e);
    }
  }

  static String idIn(Map<String, Object> claims, String claim) throws IOException {
    // Some providers write a custom claim as a list of one.
    Object id =
        claims.get(claim) instanceof List<?> all && all.size() == 1
            ? all.getFirst()
            : claims.get(claim);
    if (!(id instanceof String || id instanceof Long)) {
      throw new IOException("the portal's ID token has no id in its claim " + claim);
    }
    // Some providers write the flag as a string.
    if (TYPED_BY_USERS.contains(claim)
        && !String.valueOf(claims.get(claim + "_verified")).equals("true")) {
      throw new IOException("the portal's ID token does not have " + claim + "_verified as true");
    }
    return id.toString();
  }

  private Nonce nonce(String state) {
    return new Nonce(seal.of("nonce", state));
  }

  private CodeVerifier verifier(String state) {
    return new CodeVerifier(seal.of("verifier 1", state) + seal.of("verifier 2", state));
  }
}
