package org.quorate.desk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.factories.DefaultJWSSignerFactory;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.quorate.base.Json;

/**
 * An OpenID provider for the client "desk". It takes a sign-in's nonce as its code, and is M1's.
 */
final class MockProvider implements AutoCloseable {
  final URI issuer;
  final Map<String, Object> settings = new ConcurrentHashMap<>();
  final Map<String, Object> claims = new ConcurrentHashMap<>();
  volatile JWSAlgorithm algorithm = JWSAlgorithm.RS256;
  volatile boolean givesIdToken = true;
  volatile boolean wantsSecretInForm;

  /** If not 0, the status of a page about maintenance. */
  volatile int down;

  private final JWK rsa = new RSAKeyGenerator(2048).generate();
  private final JWK curve = new ECKeyGenerator(Curve.P_256).generate();
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

  MockProvider() throws IOException, JOSEException {
    issuer = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    settings.putAll(
        Map.of(
            "issuer", issuer.toString(),
            "authorization_endpoint", issuer + "/in",
            "token_endpoint", issuer + "/token",
            "jwks_uri", issuer + "/keys",
            "subject_types_supported", List.of("public")));
    server.createContext("/", this::answer);
    server.start();
  }

  private void answer(HttpExchange call) throws IOException {
    try (call) {
      Object body =
          switch (call.getRequestURI().getPath()) {
            case "/token" -> tokens(new String(call.getRequestBody().readAllBytes(), UTF_8));
            case "/keys" -> new JWKSet(List.of(rsa, curve)).toJSONObject();
            default -> settings;
          };
      call.getResponseHeaders().set("Content-Type", down > 0 ? "text/html" : "application/json");
      call.sendResponseHeaders(down > 0 ? down : 200, 0);
      call.getResponseBody()
          .write(down > 0 ? "<p>Back soon".getBytes(UTF_8) : Json.MAPPER.writeValueAsBytes(body));
    } catch (JOSEException e) {
      throw new IOException(e);
    }
  }

  private Map<String, String> tokens(String form) throws JOSEException {
    Map<String, String> fields = PageCall.parse(form);
    if (!givesIdToken || wantsSecretInForm != fields.containsKey("client_secret")) {
      return Map.of("access_token", "a", "token_type", "Bearer", "sub", "M1");
    }
    long now = Instant.now().getEpochSecond();
    var all =
        new JWTClaimsSet.Builder()
            .issuer(issuer.toString())
            .subject("M1")
            .audience("desk")
            .claim("iat", now)
            .claim("exp", now + 300)
            .claim("nonce", fields.get("code"));
    claims.forEach(all::claim);
    SignedJWT token = new SignedJWT(new JWSHeader(algorithm), all.build());
    JWK key = JWSAlgorithm.Family.EC.contains(algorithm) ? curve : rsa;
    token.sign(new DefaultJWSSignerFactory().createJWSSigner(key, algorithm));
    return Map.of("access_token", "a", "token_type", "Bearer", "id_token", token.serialize());
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
