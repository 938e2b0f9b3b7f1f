package org.quorate.organiser.desk;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.GeneralException;
import com.nimbusds.oauth2.sdk.ResponseType;
import com.nimbusds.oauth2.sdk.Scope;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.TokenResponse;
import com.nimbusds.oauth2.sdk.auth.ClientSecretBasic;
import com.nimbusds.oauth2.sdk.auth.Secret;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.oauth2.sdk.id.State;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.openid.connect.sdk.AuthenticationRequest;
import com.nimbusds.openid.connect.sdk.Nonce;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponse;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponseParser;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import com.nimbusds.openid.connect.sdk.validators.IDTokenValidator;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Require;
import org.quorate.election.SmallFile;

/**
 * The organisation's own sign-in, by OpenID Connect's code flow with PKCE. A sign-in's state, nonce
 * and verifier all derive from one cookie, so the desk stores nothing for it.
 */
public final class Portal {
  static final String RETURN_PATH = "/portal/back";

  private static final int TIMEOUT_MILLIS = 10_000;
  private static final int MAX_KEYS_BYTES = 256 << 10;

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
  private final ClientSecretBasic login;
  private final OIDCProviderMetadata provider;
  private final IDTokenValidator validator;
  private final FormSeal seal = new FormSeal();

  /** Fetches the provider's settings. {@code members} is where members reach the desk. */
  public Portal(Client client, URI members) throws IOException {
    this.client = client;
    back = members.resolve(RETURN_PATH);
    String secret = SmallFile.readText(client.secretFile, 4096).strip();
    Require.that(!secret.isEmpty(), client.secretFile + " is empty.");
    login = new ClientSecretBasic(new ClientID(client.id), new Secret(secret));
    requireTls(client.issuer);
    try {
      provider =
          OIDCProviderMetadata.resolve(new Issuer(client.issuer), TIMEOUT_MILLIS, TIMEOUT_MILLIS);
    } catch (GeneralException | IOException e) {
      throw new IOException(
          "cannot use %s as an OpenID provider: %s".formatted(client.issuer, e.getMessage()), e);
    }
    Stream.of(
            provider.getAuthorizationEndpointURI(),
            provider.getTokenEndpointURI(),
            provider.getJWKSetURI())
        .forEach(Portal::requireTls);
    validator =
        new IDTokenValidator(
            provider.getIssuer(),
            login.getClientID(),
            JWSAlgorithm.RS256,
            provider.getJWKSetURI().toURL(),
            new DefaultResourceRetriever(TIMEOUT_MILLIS, TIMEOUT_MILLIS, MAX_KEYS_BYTES));
  }

  private static void requireTls(@Nullable URI address) {
    Require.that(
        String.valueOf(address)
            .matches("https://.+|http://(localhost|127\\.0\\.0\\.1)(:\\d+)?(/.*)?"),
        "the portal's address " + address + " must start with https://.");
  }

  /** Where to send the browser that has this cookie. */
  URI signInPage(String cookie) {
    return new AuthenticationRequest.Builder(
            ResponseType.CODE, Scope.parse("openid " + client.scope), login.getClientID(), back)
        .endpointURI(provider.getAuthorizationEndpointURI())
        .state(new State(seal.of("state", cookie)))
        .nonce(nonce(cookie))
        .codeChallenge(verifier(cookie), CodeChallengeMethod.S256)
        .build()
        .toURI();
  }

  /** The id of who has signed in, or nothing if this browser began no such sign-in. */
  Optional<String> memberId(String cookie, String state, String code) throws IOException {
    if (code.isEmpty() || !FormSeal.same(seal.of("state", cookie), state)) {
      return Optional.empty();
    }
    var grant = new AuthorizationCodeGrant(new AuthorizationCode(code), back, verifier(cookie));
    HTTPRequest request =
        new TokenRequest.Builder(provider.getTokenEndpointURI(), login, grant)
            .build()
            .toHTTPRequest();
    request.setConnectTimeout(TIMEOUT_MILLIS);
    request.setReadTimeout(TIMEOUT_MILLIS);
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
          idIn(
              validator.validate(tokens.getOIDCTokens().getIDToken(), nonce(cookie)).toJSONObject(),
              client.claim));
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

  private Nonce nonce(String cookie) {
    return new Nonce(seal.of("nonce", cookie));
  }

  private CodeVerifier verifier(String cookie) {
    return new CodeVerifier(seal.of("verifier 1", cookie) + seal.of("verifier 2", cookie));
  }
}
