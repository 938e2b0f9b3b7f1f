package org.quorate.client.casting;

import org.quorate.client.reading.Directory;
import org.quorate.net.Network;
import org.quorate.protocol.Manifest;

/** What a client's voters share. None of it can put a slot on standby. */
record Parts(
    Manifest manifest,
    Setting setting,
    Curve curve,
    Servers servers,
    Board board,
    Posting posting,
    RetryBudget rounds,
    Counters counters) {

  static Parts ofBooth(Manifest manifest, Network sockets, Curve curve) {
    Directory network = Directory.of(sockets, manifest);
    Counters counters = new Counters();
    Board board =
        new Board(manifest, manifest.policy(), network, new ForkWatch(manifest, network), counters);
    return new Parts(
        manifest,
        Setting.BOOTH,
        curve,
        new Servers(network),
        board,
        new Posting(manifest, network, board, counters),
        new RetryBudget(System::nanoTime),
        counters);
  }

  /** The same booth, with other connections. */
  Parts over(Network sockets) {
    Directory other = servers.directory().over(sockets);
    return with(setting, servers.over(other), board.over(other), other, rounds);
  }

  /** A member at home, who shares only arithmetic and what is gathered for reports. */
  Parts apart(Network sockets, Setting home) {
    Directory own = servers.directory().apart(sockets);
    Board hers = new Board(manifest, manifest.policy().apart(), own, board.forks(), counters);
    return with(home, Servers.atHome(own), hers, own, new RetryBudget(System::nanoTime));
  }

  private Parts with(Setting where, Servers via, Board at, Network network, RetryBudget budget) {
    Posting post = new Posting(manifest, network, at, counters);
    return new Parts(manifest, where, curve, via, at, post, budget, counters);
  }
}
