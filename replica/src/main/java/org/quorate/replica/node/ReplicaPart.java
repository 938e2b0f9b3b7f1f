package org.quorate.replica.node;

import java.util.List;
import java.util.stream.IntStream;
import org.quorate.protocol.definition.Definition;

/**
 * Which of a replica's processes this one is. A worker whose peer address is also the sequencer's
 * shares its process with the sequencer.
 */
public sealed interface ReplicaPart {
  /** The sequencer and every worker. */
  ReplicaPart WHOLE = new Whole();

  ReplicaPart SEQUENCER = new SequencerOnly();

  /** The worker at this place in the definition, from 1. */
  static ReplicaPart worker(int number) {
    return new OneWorker(number);
  }

  /** The places, from 0, of the workers that this process runs. */
  static List<Integer> workersOf(ReplicaPart part, Definition.Replica own) {
    return workersOf(part, own, own.workers().size());
  }

  /** The same, if notices have made it {@code all} workers. An added one runs on its own. */
  static List<Integer> workersOf(ReplicaPart part, Definition.Replica own, int all) {
    int count = own.workers().size();
    return switch (part) {
      case Whole _ -> IntStream.range(0, count).boxed().toList();
      case SequencerOnly _ ->
          IntStream.range(0, count)
              .filter(i -> own.workers().get(i).peerAddress().equals(own.sequencer()))
              .boxed()
              .toList();
      case OneWorker(int number) -> {
        if (number < 1 || number > all) {
          throw new IllegalArgumentException(
              "this replica has workers 1 to " + all + ". Add one with quorate notice add-worker.");
        }
        yield List.of(number - 1);
      }
    };
  }

  static boolean hasSequencerOf(ReplicaPart part, Definition.Replica own) {
    return !(part instanceof OneWorker(int number))
        || workersOf(SEQUENCER, own).contains(number - 1);
  }

  /** See {@link #WHOLE}. */
  record Whole() implements ReplicaPart {}

  /** See {@link #SEQUENCER}. */
  record SequencerOnly() implements ReplicaPart {}

  /** See {@link #worker}. */
  record OneWorker(int number) implements ReplicaPart {}
}
