package org.quorate.operations;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.quorate.election.BrowserAddress;

/**
 * Which nodes a browser would refuse. Commands go by pinned keys, so they work where no browser
 * does.
 *
 * @param accepted the addresses whose certificates this machine's Java trusts
 * @param refused why it refused each other address with which it shook hands
 * @param authorities those whose every server is refused
 * @param onOneMachine whether all refused addresses are this machine's loopback, as in a trial
 */
public record BrowserReach(
    Set<String> accepted,
    Map<String, String> refused,
    List<Integer> authorities,
    boolean onOneMachine) {
  static final BrowserReach UNTRIED = new BrowserReach(Set.of(), Map.of(), List.of(), false);

  /** Why a browser refuses one of its processes, if it does. */
  public Optional<String> refusalOf(ClusterStatus.Node node) {
    return node.parts().stream().flatMap(part -> refusalOf(part).stream()).findFirst();
  }

  Optional<String> refusalOf(ClusterStatus.Part part) {
    return Optional.ofNullable(refused.get(BrowserAddress.origin(part.address())));
  }

  /** Whether it has accepted any of its processes. */
  public boolean accepts(ClusterStatus.Node node) {
    return node.parts().stream()
        .anyMatch(part -> accepted.contains(BrowserAddress.origin(part.address())));
  }
}
