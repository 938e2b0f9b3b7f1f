package org.quorate.voter.casting;

import java.time.Instant;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Manifest;
import org.quorate.tlog.Policy;

/**
 * What the voters of one client share. None of it can make her go without a mask.
 *
 * @param isAtHome whether it is one member's client, and not a booth
 * @param roundTrip what is known of the link, in milliseconds
 * @param deadline the latest that has been proven
 */
record ClientParts(
    Common common,
    Directory network,
    Policy policy,
    boolean isAtHome,
    int roundTrip,
    AtomicReference<Instant> deadline) {

  /** What every client in a process shares: arithmetic, and what is gathered for reports. */
  record Common(
      Manifest manifest,
      VoterArithmetic curve,
      ForkWatch forks,
      ClientTotals totals,
      Set<CompletableFuture<?>> running,
      AtomicBoolean closed) {}

  static ClientParts ofBooth(Manifest manifest, Network sockets, VoterArithmetic curve) {
    Directory network = Directory.of(sockets, manifest);
    Common common =
        new Common(
            manifest,
            curve,
            new ForkWatch(manifest, network),
            new ClientTotals(),
            ConcurrentHashMap.newKeySet(),
            new AtomicBoolean());
    return knowingNothing(common, network, manifest.policy(), false, 0);
  }

  /** The same client, with other connections. */
  ClientParts over(Network sockets) {
    return new ClientParts(common, network.over(sockets), policy, isAtHome, roundTrip, deadline);
  }

  ClientParts with(StandIn standIn) {
    VoterArithmetic curve = new VoterArithmetic(common.manifest, standIn);
    Common same =
        new Common(
            common.manifest, curve, common.forks, common.totals, common.running, common.closed);
    return new ClientParts(same, network, policy, isAtHome, roundTrip, deadline);
  }

  ClientParts with(Policy other) {
    return new ClientParts(common, network, other, isAtHome, roundTrip, deadline);
  }

  ClientParts atHome(Network sockets, int knownRoundTrip) {
    return knowingNothing(common, network.apart(sockets), policy.apart(), true, knownRoundTrip);
  }

  Manifest manifest() {
    return common.manifest;
  }

  ClientTotals totals() {
    return common.totals;
  }

  private static ClientParts knowingNothing(
      Common common, Directory network, Policy policy, boolean isAtHome, int roundTrip) {
    return new ClientParts(
        common,
        network,
        policy,
        isAtHome,
        roundTrip,
        new AtomicReference<>(common.manifest.definition().closes()));
  }
}
