package org.quorate.voter.casting;

import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Manifest;
import org.quorate.tlog.Policy;
import org.quorate.voter.member.Standing;

/**
 * What the voters of one client share. None of it can make her go without a mask.
 *
 * @param home the standing of the one member whose client this is, or null in a booth
 * @param roundTrip what is known of the link, in milliseconds
 * @param silent the authorities that the latest greeting named
 * @param deadline the latest that has been proven
 */
record ClientParts(
    Common common,
    Directory network,
    Policy policy,
    @Nullable Standing home,
    int roundTrip,
    AtomicReference<List<Integer>> silent,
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
    return knowingNothing(common, network, manifest.policy(), null, 0);
  }

  /** The same client, with other connections. */
  ClientParts over(Network sockets) {
    return new ClientParts(
        common, network.over(sockets), policy, home, roundTrip, silent, deadline);
  }

  ClientParts with(Policy other) {
    return new ClientParts(common, network, other, home, roundTrip, silent, deadline);
  }

  ClientParts atHome(Network sockets, Standing standing, int knownRoundTrip) {
    return knowingNothing(common, network.apart(sockets), policy.apart(), standing, knownRoundTrip);
  }

  Manifest manifest() {
    return common.manifest;
  }

  ClientTotals totals() {
    return common.totals;
  }

  private static ClientParts knowingNothing(
      Common common, Directory network, Policy policy, @Nullable Standing home, int roundTrip) {
    return new ClientParts(
        common,
        network,
        policy,
        home,
        roundTrip,
        new AtomicReference<>(List.of()),
        new AtomicReference<>(common.manifest.definition().closes()));
  }
}
