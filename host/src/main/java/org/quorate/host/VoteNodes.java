package org.quorate.host;

import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.quorate.audit.NodeElection;
import org.quorate.authority.AuthorityNode;
import org.quorate.authority.AuthorityPart;
import org.quorate.base.Require;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.ElectionFolder;
import org.quorate.election.ReplicaKeyring;
import org.quorate.net.ListenOptions;
import org.quorate.net.Pin;
import org.quorate.net.TlsIdentity;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.replica.node.ReplicaNode;
import org.quorate.replica.node.ReplicaPart;

/** Puts one vote's nodes together from its folder. They are those that `quorate node` runs. */
final class VoteNodes {
  /** Below this, one core takes a vote's whole roll in some seconds. */
  private static final int MEMBERS_PER_THREAD = 2_500;

  private final Premises premises;
  private final VoteFolder folder;
  private final Definition definition;
  private final Manifest manifest;
  private final Places.Place place;
  private final Runnable onChange;
  private final int threads;
  private final Set<Pin> replicas;
  private final Set<Pin> all;

  VoteNodes(Premises premises, VoteFolder folder, Places.Place place, Runnable onChange)
      throws IOException {
    this.premises = premises;
    this.folder = folder;
    this.place = place;
    this.onChange = onChange;
    manifest = ElectionFolder.readManifest(folder.election);
    definition = manifest.definition();
    Require.that(
        HexFormat.of().formatHex(definition.salt()).equals(folder.id()),
        folder.election + " holds another vote's election.");
    threads =
        Math.min(
            premises.settings().threads(), Math.ceilDiv(definition.members(), MEMBERS_PER_THREAD));
    replicas = Set.copyOf(definition.replicas().stream().map(one -> Pin.of(one.pin())).toList());
    all =
        Set.copyOf(
            Stream.concat(
                    replicas.stream(),
                    definition.authorities().stream().map(one -> Pin.of(one.pin())))
                .toList());
  }

  /** The secrets are read for each run, and so are not in memory while it sleeps. */
  HostedNode authority() throws IOException {
    AuthorityKeyring keys = AuthorityKeyring.read(folder.authorityKeys);
    HostedNode node =
        node(
            "authority",
            keys.tls(),
            (network, onFatal) ->
                AuthorityNode.start(
                    new AuthorityNode.Config(
                        NodeElection.open(folder.election),
                        AuthorityKeyring.read(folder.authorityKeys),
                        folder.authorityData,
                        premises.settings().clock(),
                        new AuthorityPart.All(),
                        threads,
                        List.of(),
                        premises.settings().certificate(),
                        AuthorityNode.Config.PATIENCE,
                        folder.authorityKeys),
                    network,
                    onFatal));
    int number = keys.numberEvenIfErasedIn(definition);
    String address = definition.authority(number).counter();
    Demand demand =
        new Demand(place, new MemberCheck(folder.election, manifest, number)::isMembers);
    node.addPort(premises.port(), publicPort(address, keys.tls()), all, demand);
    return node;
  }

  HostedNode replica() throws IOException {
    ReplicaKeyring keys = ReplicaKeyring.read(folder.replicaKeys);
    HostedNode node =
        node(
            "replica",
            keys.tls(),
            (network, onFatal) ->
                ReplicaNode.start(
                    new ReplicaNode.Config(
                        NodeElection.open(folder.election),
                        keys,
                        folder.replicaData,
                        ReplicaPart.WHOLE,
                        premises.settings().clock(),
                        premises.settings().certificate(),
                        threads,
                        onFatal),
                    network,
                    folder.replicaKeys));
    Demand demand = new Demand(place);
    Definition.Worker own = definition.replica(keys.numberIn(definition)).workers().getFirst();
    node.addPort(premises.port(), publicPort(own.address(), keys.tls()), all, demand);
    node.addPort(
        premises.port(),
        ListenOptions.peers(own.peerAddress(), keys.tls(), ListenOptions.PEER_BODY_BYTES, replicas),
        all,
        demand);
    return node;
  }

  private HostedNode node(String role, TlsIdentity tls, HostedNode.Starter starter) {
    return new HostedNode(
        role,
        folder.shortId(),
        () -> premises.network().withOwnKey(tls, threads),
        this::heapShare,
        starter,
        onChange);
  }

  /** In proportion to its members, among the votes that are open here. A place's part at least. */
  private long heapShare() {
    double part = definition.members() / (double) Math.max(1, premises.openMembers().getAsLong());
    return (long)
        (Runtime.getRuntime().maxMemory() * Math.clamp(part, 1.0 / premises.places().count(), 1));
  }

  private ListenOptions publicPort(String address, TlsIdentity tls) {
    return ListenOptions.open(address, tls, ListenOptions.PEER_BODY_BYTES).withKnownPeers(all);
  }
}
