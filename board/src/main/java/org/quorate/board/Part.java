package org.quorate.board;

/**
 * Which of a replica's processes this one is. A worker whose peer address is also the sequencer's
 * shares its process with the sequencer.
 */
public sealed interface Part {
  /** The sequencer and every worker. */
  Part WHOLE = new Whole();

  Part SEQUENCER = new SequencerOnly();

  /** The worker at this place in the definition, from 1. */
  static Part worker(int number) {
    return new OneWorker(number);
  }

  /** See {@link #WHOLE}. */
  record Whole() implements Part {}

  /** See {@link #SEQUENCER}. */
  record SequencerOnly() implements Part {}

  /** See {@link #worker}. */
  record OneWorker(int number) implements Part {}
}
