package org.quorate.authority.issuing;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.quorate.net.Heartbeats;
import org.quorate.protocol.masking.MaskJob;
import org.quorate.protocol.masking.RelayFrame;

/** A frame whose masks this server is to issue, in any number of passes. Thread-safe. */
final class OrderedMasks {
  /** One of a frame's masks. A probe has one part too, so that it waits as a mask would. */
  record Part(OrderedMasks frame, int index) {
    boolean isProbe() {
      return frame.jobs.isEmpty();
    }

    MaskJob job() {
      return frame.jobs.get(index);
    }
  }

  /** The authority that sent it, which may be this one. */
  final int sender;

  final Heartbeats hold;
  final CompletableFuture<RelayFrame.Reply> reply = new CompletableFuture<>();

  private final List<MaskJob> jobs;
  private final Function<Integer, List<Integer>> namedTo;
  private final Map<Integer, List<Integer>> named = new HashMap<>();
  private final byte[][] notes;
  private int missing;

  /** {@code namedTo} gives the authorities that a note for a sealer's member would name now. */
  OrderedMasks(
      int sender, List<MaskJob> jobs, Heartbeats hold, Function<Integer, List<Integer>> namedTo) {
    this.sender = sender;
    this.jobs = jobs;
    this.hold = hold;
    this.namedTo = namedTo;
    notes = new byte[jobs.size()][];
    missing = jobs.size();
  }

  List<Part> parts() {
    return IntStream.range(0, Math.max(1, jobs.size())).mapToObj(i -> new Part(this, i)).toList();
  }

  /** The same in every pass, since the reply says whom each of its notes names. */
  synchronized List<Integer> namedTo(int sealer) {
    return named.computeIfAbsent(sealer, namedTo);
  }

  /** Answers the frame, if this is the last note that it lacked. */
  void issued(int index, byte[] note) {
    if (isLast(index, note)) {
      answer();
    }
  }

  void answer() {
    reply.complete(new RelayFrame.Reply(namedTo(sender), List.of(notes)));
  }

  private synchronized boolean isLast(int index, byte[] note) {
    notes[index] = note;
    return --missing == 0;
  }
}
