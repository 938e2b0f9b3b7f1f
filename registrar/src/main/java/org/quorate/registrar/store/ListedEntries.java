package org.quorate.registrar.store;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.quorate.protocol.entries.Amendment;

/**
 * The amendments that a journal's transactions list in the clear, in the order in which a restore
 * would put them back. It does no I/O.
 */
final class ListedEntries {
  /** So many fit in a transaction beside the largest {@link JournalPart}. */
  private static final int MOST_IN_ONE = 1024;

  /** The clear part of a transaction. Its refusals take effect before its entries. */
  record Update(List<Amendment> refused, List<byte[]> entries) {
    static final Update NONE = new Update(List.of(), List.of());
  }

  private final Map<Amendment, byte[]> listed = new LinkedHashMap<>();

  void take(List<Amendment> refused, List<byte[]> entries) {
    refused.forEach(listed::remove);
    entries.forEach(entry -> listed.putIfAbsent(Amendment.claimed(entry), entry));
  }

  /**
   * The updates after which this lists just the kept entries: the logged ones in the log's order,
   * then those that are about to be posted, and then any that an interrupted command left. So the
   * log's amendments are the list's first ones, whichever of the rest are ever posted.
   */
  List<Update> toward(ChangeJournal journal, Collection<Amendment> aboutToPost) {
    Map<Amendment, KeptEntry> kept = journal.entries();
    Set<Amendment> order = new LinkedHashSet<>(journal.loggedInOrder());
    Stream.of(aboutToPost, listed.keySet(), kept.keySet()).forEach(order::addAll);
    order.retainAll(kept.keySet());

    Iterator<Amendment> staying = listed.keySet().stream().filter(kept::containsKey).iterator();
    List<Amendment> moved = new ArrayList<>();
    for (Amendment next : order) {
      if (!moved.isEmpty()
          || !staying.hasNext()
          || !staying.next().equals(next)
          || !Arrays.equals(listed.get(next), requireNonNull(kept.get(next)).entry())) {
        moved.add(next);
      }
    }
    List<Amendment> dropped =
        listed.keySet().stream().filter(one -> !kept.containsKey(one)).toList();

    // An entry that moves is refused and listed again in one update, so that no kill can lose it.
    return Stream.concat(dropped.stream(), moved.stream())
        .gather(Gatherers.windowFixed(MOST_IN_ONE))
        .map(
            some ->
                new Update(
                    some.stream().filter(listed::containsKey).toList(),
                    some.stream()
                        .flatMap(one -> Stream.ofNullable(kept.get(one)))
                        .map(KeptEntry::entry)
                        .toList()))
        .toList();
  }
}
