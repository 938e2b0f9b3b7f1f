package org.quorate.wire;

import io.vertx.core.Vertx;
import io.vertx.core.net.JdkSSLEngineOptions;
import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.net.SSLEngineOptions;
import io.vertx.core.net.TrustOptions;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Set;
import java.util.function.Function;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.X509TrustManager;

/** The TLS settings that clients and servers share. */
final class Tls {
  /** The server name by which a client asks for the pinned key rather than a public certificate. */
  static final String PINNED_NAME = "pinned.quorate.invalid";

  static final Set<String> PROTOCOLS = Set.of("TLSv1.3");

  /** HTTP/2 flow-control window: a few entry bundles in flight over a long link. */
  static final int WINDOW_BYTES = 8 << 20;

  private Tls() {}

  static SSLEngineOptions engine() {
    return OpenSSLEngineOptions.isAvailable()
        ? new OpenSSLEngineOptions().setSessionCacheEnabled(false)
        : new JdkSSLEngineOptions();
  }

  static TrustOptions trusting(Set<Pin> pins) {
    return TrustOptions.wrap(
        new X509TrustManager() {
          @Override
          public void checkClientTrusted(X509Certificate[] chain, String type)
              throws CertificateException {
            checkServerTrusted(chain, type);
          }

          @Override
          public void checkServerTrusted(X509Certificate[] chain, String type)
              throws CertificateException {
            if (chain.length == 0 || !pins.contains(Pin.of(chain[0].getPublicKey()))) {
              throw new CertificateException("its TLS key is not the one in the definition");
            }
          }

          @Override
          public X509Certificate[] getAcceptedIssuers() {
            return new X509Certificate[0];
          }
        });
  }

  static KeyCertOptions serverKeys(Vertx vertx, ListenOptions options) {
    KeyManagerFactory pinned = options.identity().keyManagers();
    var certificate = options.publicCertificate();
    if (certificate == null) {
      return KeyCertOptions.wrap(pinned);
    }
    try {
      char[] password = new char[0];
      KeyStore store = KeyStore.getInstance("JKS");
      store.load(null, password);
      CertifiedKey shown = certificate.current();
      store.setKeyEntry(
          "node", shown.key(), password, shown.chain().toArray(X509Certificate[]::new));
      KeyManagerFactory factory = KeyManagerFactory.getInstance("SunX509");
      factory.init(store, password);
      return new ByName(pinned, factory);
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("cannot load the certificate", e);
    }
  }

  private record ByName(KeyManagerFactory pinned, KeyManagerFactory others)
      implements KeyCertOptions {
    @Override
    public KeyCertOptions copy() {
      return this;
    }

    @Override
    public KeyManagerFactory getKeyManagerFactory(Vertx vertx) {
      return others;
    }

    @Override
    public Function<String, KeyManagerFactory> keyManagerFactoryMapper(Vertx vertx) {
      return name -> PINNED_NAME.equals(name) ? pinned : others;
    }
  }
}
