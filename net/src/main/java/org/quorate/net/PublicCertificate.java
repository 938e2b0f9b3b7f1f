package org.quorate.net;

import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The certificate that browsers are shown, from two PEM files. It follows the files, so a renewal
 * needs no restart. While they do not make a pair, as in the middle of one, the last pair stays.
 */
public final class PublicCertificate {
  private static final Logger LOG = LoggerFactory.getLogger(PublicCertificate.class);
  private static final Set<Integer> BROWSERS_CURVE_BITS = Set.of(256, 384);

  private final Path chainFile;
  private final Path keyFile;
  private volatile CertifiedKey current;
  private List<Object> versions;

  /** Throws IllegalArgumentException unless the files hold a chain and its key. */
  public PublicCertificate(Path chainFile, Path keyFile) {
    this.chainFile = chainFile;
    this.keyFile = keyFile;
    versions = versions();
    current = CertifiedKey.read(chainFile, keyFile);
  }

  CertifiedKey current() {
    return current;
  }

  /** For a server of the JDK's. It shows the present certificate, and follows no renewal. */
  public SSLContext jdkContext() {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(Tls.keyManagers(current).getKeyManagers(), null, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot set up TLS: " + e.getMessage(), e);
    }
  }

  /** Reads the files again if either has changed. */
  synchronized void refresh() {
    List<Object> found = versions();
    if (!found.equals(versions)) {
      versions = found;
      try {
        current = CertifiedKey.read(chainFile, keyFile);
        LOG.info("now showing the renewed certificate, which expires at {}", expires());
      } catch (IllegalArgumentException e) {
        LOG.warn("keeping the old certificate: {}", e.getMessage());
      }
    }
  }

  private List<Object> versions() {
    return Stream.of(chainFile.toFile(), keyFile.toFile())
        .<Object>map(file -> List.of(file.lastModified(), file.length(), file.canRead()))
        .toList();
  }

  public Instant expires() {
    return current.leaf().getNotAfter().toInstant();
  }

  /**
   * Whether a browser that asks for this {@code host:port} would accept its dates, its key and its
   * name.
   */
  public Health health(String address, Instant now) {
    X509Certificate leaf = current.leaf();
    String host = Addresses.parse(address).host();
    if (now.isAfter(expires())) {
      return bad("expired at " + expires());
    }
    if (now.isBefore(leaf.getNotBefore().toInstant())) {
      return bad("is not valid before " + leaf.getNotBefore().toInstant());
    }
    if (leaf.getPublicKey() instanceof ECPublicKey key
        && !BROWSERS_CURVE_BITS.contains(key.getParams().getCurve().getField().getFieldSize())) {
      return bad("has a key on another curve than P-256 or P-384");
    }
    return current.covers(host) ? Health.READY : bad("is for " + current.names() + ", not " + host);
  }

  /** Whether browsers may ask for the server at this {@code host:port} by its second name. */
  public boolean coversCastName(String address) {
    var parts = Addresses.parse(address);
    return parts.literal() == null && current.covers(Entrance.CAST_PREFIX + parts.host());
  }

  private static Health bad(String why) {
    return Health.of(
        NodeFault.Kind.BAD_CERTIFICATE, "its certificate " + why + ", so browsers refuse it");
  }
}
