package org.quorate.replica.closing;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quorate.protocol.entries.CloseSignature;
import org.quorate.protocol.entries.ExtensionSignature;
import org.quorate.protocol.entries.ExtensionSignatures;
import org.quorate.protocol.entries.Stance;
import org.quorate.protocol.entries.Stances;

/**
 * The signatures on the close that a worker holds, and which of them stand. One does unless its
 * author has signed a later time and has not waived it. The order in which they arrive does not
 * matter, so a late or repeated post undoes nothing. Thread-safe.
 */
final class CloseSignatures {

  private final ExtensionSignatures extensions;
  private final Map<Integer, CloseSignature> held = new TreeMap<>();
  private final Stances stances = new Stances();

  CloseSignatures(ExtensionSignatures extensions) {
    this.extensions = extensions;
  }

  /** Keeps each authority's first signature on its latest deadline. */
  synchronized void add(CloseSignature signature) {
    held.merge(
        signature.authority(),
        signature,
        (old, next) -> next.deadline().isAfter(old.deadline()) ? next : old);
  }

  /** Keeps only stances of signatures that are held, which bounds their number. */
  synchronized void hear(List<Stance> more) {
    stances.addAll(more);
    stances.removeIf(one -> !extensions.holds(one.authority(), one.deadline()));
  }

  /** That one, or a later one that is held. */
  synchronized Stance latest(Stance one) {
    return stances.orLater(one);
  }

  synchronized List<Stance> stances() {
    return stances.all();
  }

  /** One for each authority whose signature on this deadline stands, among its own and these. */
  synchronized List<CloseSignature> standing(Instant deadline, List<CloseSignature> others) {
    Set<Integer> takenBack =
        extensions.after(deadline).stream()
            .filter(one -> !stances.isWaived(one.authority(), one.deadline()))
            .map(ExtensionSignature::authority)
            .collect(Collectors.toSet());
    Map<Integer, CloseSignature> all = new TreeMap<>();
    Stream.concat(held.values().stream(), others.stream())
        .filter(one -> one.deadline().equals(deadline) && !takenBack.contains(one.authority()))
        .forEach(one -> all.putIfAbsent(one.authority(), one));
    return List.copyOf(all.values());
  }
}
