package org.quorate.lab.drill.node;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.quorate.authority.issuing.CastingServer;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.election.AuthorityKeyring;
import org.quorate.net.Handler;
import org.quorate.net.ListenOptions;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Notice;
import org.quorate.protocol.masking.RelayFrame;

/**
 * An authority that lists many more ports of its process as servers. They answer probes, so that
 * one of them has always just caught up, and nothing else. They stay listed after the lie.
 */
final class ManyServers implements Meddler {
  private static final int ADDED = 60;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final Manifest manifest;
  private final AuthorityKeyring keys;
  private final String host;
  private final Network wire;
  private final BooleanSupplier on;
  private final AtomicBoolean listed = new AtomicBoolean();

  ManyServers(
      Manifest manifest, AuthorityKeyring keys, String address, Network wire, BooleanSupplier on) {
    this.manifest = manifest;
    this.keys = keys;
    this.host = address.substring(0, address.lastIndexOf(':') + 1);
    this.wire = wire;
    this.on = on;
  }

  @Override
  public CompletableFuture<Response> incoming(Request request, Handler honest) {
    boolean isFrame = ForgedNotes.step(request).equals("relay");
    if (isFrame && !listed.getAndSet(true)) {
      Thread.startVirtualThread(
          () -> list(asked -> on.getAsBoolean() ? incoming(asked, honest) : honest.handle(asked)));
    }
    return isFrame && RelayFrame.decode(manifest.parameters(), request.body()).jobs().isEmpty()
        ? honest.handle(request)
        : Meddler.silence();
  }

  private void list(Handler handler) {
    ListenOptions options =
        ListenOptions.open(host + 0, keys.tls(), 1 << 16)
            .withKnownPeers(CastingServer.peerKeys(manifest.definition()));
    List<Notice.Change> added = new ArrayList<>();
    while (added.size() < ADDED) {
      added.add(new Notice.AddServer(host + wire.listen(options, handler).port()));
    }
    Notice notice =
        Notice.sign(manifest, keys.numberIn(manifest.definition()), added, keys.secrets());
    AddressBook book = new AddressBook(manifest.definition());
    for (int j = 1; j <= manifest.parameters().authorities(); j++) {
      book.servers(j)
          .forEach(
              server -> {
                var _ = wire.send(server, Request.post(Directory.PATH, notice.encode()), TIMEOUT);
              });
    }
  }
}
