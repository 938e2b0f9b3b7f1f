package org.quorate.voter;

import org.quorate.protocol.Manifest;
import org.quorate.wire.Network;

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

  static Parts ofBooth(Manifest manifest, Network network, Curve curve) {
    Counters counters = new Counters();
    Board board = new Board(manifest, network, new ForkWatch(manifest, network), counters);
    return new Parts(
        manifest,
        Setting.BOOTH,
        curve,
        new Servers(manifest.definition(), network),
        board,
        new Posting(manifest, network, board, counters),
        new RetryBudget(System::nanoTime),
        counters);
  }

  /** The same booth, with other connections. */
  Parts over(Network other) {
    return with(setting, servers.over(other), board.over(other), other, rounds);
  }

  /** A member at home, who shares only arithmetic and what is gathered for reports. */
  Parts apart(Network own, Setting home) {
    Board hers = new Board(manifest, own, board.forks(), counters);
    return with(home, servers.apart(own), hers, own, new RetryBudget(System::nanoTime));
  }

  private Parts with(Setting where, Servers via, Board at, Network network, RetryBudget budget) {
    Posting post = new Posting(manifest, network, at, counters);
    return new Parts(manifest, where, curve, via, at, post, budget, counters);
  }
}
