package org.quorate.wire;

import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How to listen. A loopback address binds that address alone; any other binds its port on all
 * interfaces, since a published name is often not a local one.
 *
 * @param peers the only TLS keys that may connect, or null to accept anyone
 */
public record ListenOptions(
    String address,
    TlsIdentity identity,
    int maxBodyBytes,
    @Nullable Set<Pin> peers,
    @Nullable PublicCertificate publicCertificate) {

  /** PEM files of a certificate chain that browsers trust, and of its private key. */
  public record PublicCertificate(Path chain, Path key) {}

  /** HTTPS for anyone, pages of any origin included. */
  public static ListenOptions open(String address, TlsIdentity identity, int maxBodyBytes) {
    return new ListenOptions(address, identity, maxBodyBytes, null, null);
  }

  /** Mutual TLS for the given keys only. */
  public static ListenOptions peers(
      String address, TlsIdentity identity, int maxBodyBytes, Set<Pin> allowed) {
    return new ListenOptions(address, identity, maxBodyBytes, Set.copyOf(allowed), null);
  }

  /**
   * Shows this certificate to everyone but Quorate's own clients, which still get the pinned key.
   */
  public ListenOptions withPublicCertificate(Path chainPem, Path keyPem) {
    return new ListenOptions(
        address, identity, maxBodyBytes, peers, new PublicCertificate(chainPem, keyPem));
  }
}
