package org.quorate.desk;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jwt.JWT;
import com.nimbusds.oauth2.sdk.GeneralException;
import com.nimbusds.oauth2.sdk.ParseException;
import com.nimbusds.oauth2.sdk.auth.ClientAuthentication;
import com.nimbusds.oauth2.sdk.auth.ClientAuthenticationMethod;
import com.nimbusds.oauth2.sdk.auth.ClientSecretBasic;
import com.nimbusds.oauth2.sdk.auth.ClientSecretPost;
import com.nimbusds.oauth2.sdk.auth.Secret;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.openid.connect.sdk.Nonce;
import com.nimbusds.openid.connect.sdk.claims.IDTokenClaimsSet;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import com.nimbusds.openid.connect.sdk.validators.IDTokenValidator;
import java.io.IOException;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Require;

/** What an OpenID provider publishes about itself, and the checks of its ID tokens. */
final class OpenIdProvider {
  static final int TIMEOUT_MILLIS = 10_000;
  private static final int MAX_KEYS_BYTES = 256 << 10;

  /** Kerberos allows as much. A token is fresh anyway: it comes from the provider, with a nonce. */
  private static final int CLOCK_SKEW_SECONDS = 300;

  private static final List<JWSAlgorithm> ALGORITHMS =
      List.of(
          JWSAlgorithm.RS256,
          JWSAlgorithm.RS384,
          JWSAlgorithm.RS512,
          JWSAlgorithm.PS256,
          JWSAlgorithm.PS384,
          JWSAlgorithm.PS512,
          JWSAlgorithm.ES256,
          JWSAlgorithm.ES384,
          JWSAlgorithm.ES512);

  final OIDCProviderMetadata settings;
  final ClientAuthentication login;
  private final Map<JWSAlgorithm, IDTokenValidator> validators = new HashMap<>();

  /**
   * Fetches its settings.
   *
   * @throws IOException if it gives no settings just now
   * @throws IllegalArgumentException if the desk cannot use those that it gives
   */
  OpenIdProvider(URI issuer, ClientID client, Secret secret) throws IOException {
    String cannotUse = "cannot use " + issuer + " as an OpenID provider: ";
    try {
      settings = OIDCProviderMetadata.resolve(new Issuer(issuer), TIMEOUT_MILLIS, TIMEOUT_MILLIS);
    } catch (ParseException | IOException e) {
      // A page about maintenance is no JSON.
      throw new IOException(cannotUse + e.getMessage(), e);
    } catch (GeneralException e) {
      throw new IllegalArgumentException(cannotUse + e.getMessage(), e);
    }
    Stream.of(
            settings.getAuthorizationEndpointURI(),
            settings.getTokenEndpointURI(),
            settings.getJWKSetURI())
        .forEach(OpenIdProvider::requireTls);
    List<ClientAuthenticationMethod> logins =
        Objects.requireNonNullElse(
            settings.getTokenEndpointAuthMethods(),
            List.of(ClientAuthenticationMethod.CLIENT_SECRET_BASIC));
    if (logins.contains(ClientAuthenticationMethod.CLIENT_SECRET_BASIC)) {
      login = new ClientSecretBasic(client, secret);
    } else {
      Require.that(
          logins.contains(ClientAuthenticationMethod.CLIENT_SECRET_POST),
          cannotUse + "it takes neither client_secret_basic nor client_secret_post.");
      login = new ClientSecretPost(client, secret);
    }
    List<JWSAlgorithm> offered =
        Objects.requireNonNullElse(settings.getIDTokenJWSAlgs(), List.of(JWSAlgorithm.RS256));
    for (JWSAlgorithm algorithm : ALGORITHMS.stream().filter(offered::contains).toList()) {
      var validator =
          new IDTokenValidator(
              settings.getIssuer(),
              client,
              algorithm,
              settings.getJWKSetURI().toURL(),
              new DefaultResourceRetriever(TIMEOUT_MILLIS, TIMEOUT_MILLIS, MAX_KEYS_BYTES));
      validator.setMaxClockSkew(CLOCK_SKEW_SECONDS);
      validators.put(algorithm, validator);
    }
    Require.that(
        !validators.isEmpty(), cannotUse + "it signs ID tokens with none of " + ALGORITHMS + ".");
  }

  static void requireTls(@Nullable URI address) {
    Require.that(
        String.valueOf(address)
            .matches("https://.+|http://(localhost|127\\.0\\.0\\.1)(:\\d+)?(/.*)?"),
        "the portal's address " + address + " must start with https://.");
  }

  /** The claims of a token that this provider made for the desk, in the sign-in with this nonce. */
  Map<String, Object> claimsOf(JWT token, Nonce nonce) throws BadJOSEException, JOSEException {
    IDTokenValidator validator = validators.get(token.getHeader().getAlgorithm());
    if (validator == null) {
      throw new BadJOSEException("its ID token is signed with none of " + validators.keySet());
    }
    IDTokenClaimsSet claims = validator.validate(token, nonce);
    Object party = claims.getClaim(IDTokenClaimsSet.AZP_CLAIM_NAME);
    if (party != null && !party.equals(login.getClientID().getValue())) {
      throw new BadJOSEException("its ID token's azp names another client");
    }
    return claims.toJSONObject();
  }
}
