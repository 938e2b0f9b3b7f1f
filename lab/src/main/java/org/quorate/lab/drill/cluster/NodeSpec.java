package org.quorate.lab.drill.cluster;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import org.quorate.lab.drill.Words;
import org.quorate.lab.drill.workload.Target;

/**
 * One process of an organisation.
 *
 * @param index which of the organisation's processes of this part it is, from 0
 * @param address where it serves; a sequencer's is its peer address
 * @param shards if it runs a counter, the addresses of the counter's shards
 */
public record NodeSpec(Target owner, Part part, int index, String address, List<String> shards) {
  /** The first worker also sequences, and the first server counts, unless another process does. */
  public enum Part {
    WORKER,
    SEQUENCER,
    SERVER,
    COUNTER,
    SHARD;

    @JsonValue
    @Override
    public String toString() {
      return Words.of(this);
    }
  }

  /** Such as {@code replica-3} for a first worker or server, or {@code replica-3-worker-2}. */
  public String name() {
    return main() && index == 0
        ? owner.fileName()
        : owner.fileName() + "-" + part + "-" + (index + 1);
  }

  /** The heading under which its CPU time and memory are reported. */
  public String role() {
    return main() ? owner.role().toString() : part.toString();
  }

  /** Whether it is its organisation's worker or server of this number, from 1. */
  boolean servesVotersAs(int number) {
    return main() && index + 1 == number;
  }

  private boolean main() {
    return part == Part.WORKER || part == Part.SERVER;
  }
}
