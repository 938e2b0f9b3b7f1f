package org.quorate.net;

import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Which key a port shows to whom, by the server name that the client asks for. */
final class ServerKeys {
  private record Shown(CertifiedKey key, SslContext context) {}

  private final @Nullable PublicCertificate certificate;
  private final boolean isPeerPort;
  private final String castName;
  private final SslContext forNodes;
  private final SslContext pinned;
  private final List<SslContext> made = new ArrayList<>();
  private volatile @Nullable Shown shown;

  ServerKeys(ListenOptions options) {
    certificate = options.publicCertificate();
    CertifiedKey own = options.identity().certified();
    Set<Pin> peers = options.peers();
    isPeerPort = peers != null;
    castName = Entrance.CAST_PREFIX + Addresses.parse(options.address()).host();
    forNodes = keep(Tls.server(own, peers == null ? _ -> true : peers::contains));
    pinned = peers == null ? keep(Tls.server(own, null)) : forNodes;
    refresh();
  }

  private SslContext keep(SslContext context) {
    made.add(context);
    return context;
  }

  /** Takes up a renewed certificate. It reads files, so keep it off the event loops. */
  synchronized void refresh() {
    if (certificate != null && !made.isEmpty()) {
      certificate.refresh();
      CertifiedKey key = certificate.current();
      Shown old = shown;
      if (old == null || !old.key().equals(key)) {
        shown = new Shown(key, keep(Tls.forBrowsers(key)));
      }
    }
  }

  SslContext forName(@Nullable String name) {
    if (Tls.PEER_NAME.equals(name)) {
      return forNodes;
    }
    Shown forBrowsers = shown;
    boolean pins =
        Tls.PINNED_NAME.equals(name) || Tls.MEMBER_NAME.equals(name) || Tls.CAST_NAME.equals(name);
    return forBrowsers == null || pins ? pinned : forBrowsers.context();
  }

  Entrance entrance(@Nullable String name) {
    if (isPeerPort || Tls.PEER_NAME.equals(name) || Tls.PINNED_NAME.equals(name)) {
      return Entrance.SIDE;
    }
    boolean hasCast = Tls.CAST_NAME.equals(name) || castName.equalsIgnoreCase(name);
    return hasCast ? Entrance.CAST : Entrance.MEMBER;
  }

  /** Call it once no handshake can start. Open connections keep what they need. */
  synchronized void release() {
    made.forEach(ReferenceCountUtil::release);
    made.clear();
  }
}
