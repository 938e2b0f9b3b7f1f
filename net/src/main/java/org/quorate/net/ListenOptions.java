package org.quorate.net;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How to listen. A loopback address binds that address alone; any other binds its port on all
 * interfaces, since a published name is often not a local one.
 *
 * @param peers the only TLS keys that may connect, or null to accept anyone
 * @param longerBodies the paths that take more than {@code maxBodyBytes}, and how much
 */
public record ListenOptions(
    String address,
    TlsIdentity identity,
    int maxBodyBytes,
    @Nullable Set<Pin> peers,
    @Nullable PublicCertificate publicCertificate,
    Set<Pin> knownPeers,
    @Nullable String local,
    Map<String, Integer> longerBodies,
    @Nullable Door door,
    TcpFilters filters) {
  /** The largest body that a known peer may send to a public port. */
  public static final int PEER_BODY_BYTES = 4 << 20;

  public ListenOptions(
      String address,
      TlsIdentity identity,
      int maxBodyBytes,
      @Nullable Set<Pin> peers,
      @Nullable PublicCertificate publicCertificate) {
    this(
        address,
        identity,
        maxBodyBytes,
        peers,
        publicCertificate,
        Set.of(),
        null,
        Map.of(),
        null,
        TcpFilters.NONE);
  }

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
   * On a public port, callers who prove these keys keep their connections whatever the load, and
   * are served by the threads for peers.
   */
  public ListenOptions withKnownPeers(Set<Pin> pins) {
    return new ListenOptions(
        address,
        identity,
        maxBodyBytes,
        peers,
        publicCertificate,
        Set.copyOf(pins),
        local,
        longerBodies,
        door,
        filters);
  }

  /** Callers wait at this door for their handshakes, and otherwise at a plain one. */
  public ListenOptions behind(@Nullable Door other) {
    return new ListenOptions(
        address,
        identity,
        maxBodyBytes,
        peers,
        publicCertificate,
        knownPeers,
        local,
        longerBodies,
        other,
        filters);
  }

  public ListenOptions withFilters(TcpFilters others) {
    return new ListenOptions(
        address,
        identity,
        maxBodyBytes,
        peers,
        publicCertificate,
        knownPeers,
        local,
        longerBodies,
        door,
        others);
  }

  public ListenOptions takingBodiesOf(int bytes) {
    int most = Math.max(maxBodyBytes, bytes);
    return new ListenOptions(
        address,
        identity,
        most,
        peers,
        publicCertificate,
        knownPeers,
        local,
        longerBodies,
        door,
        filters);
  }

  /** Lets requests to this one path have bodies of so many bytes. */
  public ListenOptions takingBodiesAt(String path, int bytes) {
    Map<String, Integer> more = new HashMap<>(longerBodies);
    more.put(path, bytes);
    return new ListenOptions(
        address,
        identity,
        maxBodyBytes,
        peers,
        publicCertificate,
        knownPeers,
        local,
        Map.copyOf(more),
        door,
        filters);
  }

  public ListenOptions publishedAt(String other) {
    return new ListenOptions(
        other,
        identity,
        maxBodyBytes,
        peers,
        publicCertificate,
        knownPeers,
        local,
        longerBodies,
        door,
        filters);
  }

  /** Binds exactly this {@code host:port} in place of the published address. */
  public ListenOptions boundTo(String other) {
    return new ListenOptions(
        address,
        identity,
        maxBodyBytes,
        peers,
        publicCertificate,
        knownPeers,
        other,
        longerBodies,
        door,
        filters);
  }
}
