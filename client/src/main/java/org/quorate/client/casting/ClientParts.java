package org.quorate.client.casting;

import org.quorate.client.reading.Directory;
import org.quorate.net.Network;
import org.quorate.protocol.Manifest;

/** What a client's voters share. None of it can put a slot on standby. */
record ClientParts(
    Manifest manifest,
    VoterSetting setting,
    VoterArithmetic curve,
    Servers servers,
    BoardClient board,
    Posting posting,
    RetryBudget rounds,
    ClientTotals counters) {

  static ClientParts ofBooth(Manifest manifest, Network sockets, VoterArithmetic curve) {
    Directory network = Directory.of(sockets, manifest);
    ClientTotals counters = new ClientTotals();
    BoardClient board =
        new BoardClient(
            manifest, manifest.policy(), network, new ForkWatch(manifest, network), counters);
    return new ClientParts(
        manifest,
        VoterSetting.BOOTH,
        curve,
        new Servers(network),
        board,
        new Posting(manifest, network, board, counters),
        new RetryBudget(System::nanoTime),
        counters);
  }

  /** The same booth, with other connections. */
  ClientParts over(Network sockets) {
    Directory other = servers.directory().over(sockets);
    return with(setting, servers.over(other), board.over(other), other, rounds);
  }

  /** A member at home, who shares only arithmetic and what is gathered for reports. */
  ClientParts apart(Network sockets, VoterSetting home) {
    Directory own = servers.directory().apart(sockets);
    BoardClient hers =
        new BoardClient(manifest, manifest.policy().apart(), own, board.forks(), counters);
    return with(home, Servers.atHome(own), hers, own, new RetryBudget(System::nanoTime));
  }

  private ClientParts with(
      VoterSetting where, Servers via, BoardClient at, Network network, RetryBudget budget) {
    Posting post = new Posting(manifest, network, at, counters);
    return new ClientParts(manifest, where, curve, via, at, post, budget, counters);
  }
}
