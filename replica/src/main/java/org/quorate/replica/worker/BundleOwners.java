package org.quorate.replica.worker;

import java.util.List;
import java.util.stream.IntStream;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.protocol.definition.Definition;

/**
 * Which of the definition's workers keep each full bundle. One does in every replica. In f + 1 of
 * the replicas that have several, the next does too, so that one worker down in each hides nothing.
 */
public final class BundleOwners {
  /** The replicas take turns at the second copy, each turn for this many bundles. */
  private static final int TURN = 64;

  private final List<Integer> keepers;
  private final int faults;
  private final List<Integer> withSeveral;

  /** Takes how many workers the definition gives each replica, replica 1 first. */
  BundleOwners(List<Integer> keepers, int faults) {
    this.keepers = keepers;
    this.faults = faults;
    withSeveral =
        IntStream.rangeClosed(1, keepers.size())
            .filter(r -> keepers.get(r - 1) > 1)
            .boxed()
            .toList();
  }

  public BundleOwners(Definition definition) {
    this(
        definition.replicas().stream().map(replica -> replica.workers().size()).toList(),
        definition.faults());
  }

  /** The part of all bundles that a worker owns. */
  double shareOf(int replica, int worker) {
    int period = TURN * Math.max(1, withSeveral.size()) * keepers.get(replica - 1);
    return IntStream.range(0, period).filter(one -> in(replica, one).contains(worker)).count()
        / (double) period;
  }

  /** One worker or two, from 0. */
  public List<Integer> in(int replica, long bundle) {
    int count = keepers.get(replica - 1);
    int first = Endpoints.bundleOwner(replica, count, bundle);
    int place = withSeveral.indexOf(replica);
    return place >= 0 && (bundle / TURN + place) % withSeveral.size() <= faults
        ? List.of(first, (first + 1) % count)
        : List.of(first);
  }
}
