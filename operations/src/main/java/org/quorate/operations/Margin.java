package org.quorate.operations;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/**
 * How many more organisations of one kind can fail before the election stops.
 *
 * @param working those that do their part now
 * @param failed the others' numbers
 */
public record Margin(int working, int needed, List<Integer> failed) {
  public Margin {
    failed = List.copyOf(failed);
  }

  static Margin of(List<ClusterStatus.Node> all, List<ClusterStatus.Node> working, int needed) {
    return new Margin(
        working.size(),
        needed,
        all.stream()
            .filter(one -> !working.contains(one))
            .map(ClusterStatus.Node::number)
            .toList());
  }

  /** Below 0 if too few are left. */
  @JsonProperty
  public int spare() {
    return working - needed;
  }

  /** Whether failures have taken all of it. An election that never had any has lost none. */
  public boolean usedUp() {
    return spare() <= 0 && !failed.isEmpty();
  }
}
