package org.quorate.protocol.entries;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.quorate.protocol.definition.Manifest;

/**
 * Checked signatures on later deadlines, gathered until t agree on one. Those on the latest such
 * deadline are kept whatever their authors sign afterwards, and so are those on each deadline that
 * the keeper has signed. Thread-safe.
 */
public final class ExtensionSignatures {
  /** Of an authority's other deadlines only the latest are kept, so a liar cannot fill the heap. */
  private static final int MAX_PER_AUTHORITY = 8;

  private static final int NOBODY = 0;

  private final Manifest manifest;
  private final int keeper;
  private final TreeMap<Instant, Map<Integer, ExtensionSignature>> byDeadline = new TreeMap<>();

  /** The latest deadline that t have signed. */
  private Instant agreed = Instant.MIN;

  /** For a keeper that signs no deadlines. */
  public ExtensionSignatures(Manifest manifest) {
    this(manifest, NOBODY);
  }

  public ExtensionSignatures(Manifest manifest, int keeper) {
    this.manifest = manifest;
    this.keeper = keeper;
  }

  /**
   * Adds them as one step, so that no part of an extension is crowded out before the others have
   * come. Returns those that are new here, and are kept.
   */
  public synchronized List<ExtensionSignature> addAll(Collection<ExtensionSignature> signatures) {
    List<ExtensionSignature> fresh = new ArrayList<>();
    for (ExtensionSignature one : signatures) {
      var signers = byDeadline.computeIfAbsent(one.deadline(), _ -> new TreeMap<>());
      if (signers.putIfAbsent(one.authority(), one) == null) {
        fresh.add(one);
      }
      if (signers.size() >= manifest.definition().threshold() && one.deadline().isAfter(agreed)) {
        agreed = one.deadline();
      }
    }
    Map<Integer, Integer> others = new HashMap<>();
    byDeadline
        .descendingMap()
        .forEach(
            (deadline, signers) -> {
              if (!isBacked(deadline)) {
                signers
                    .keySet()
                    .removeIf(j -> others.merge(j, 1, Integer::sum) > MAX_PER_AUTHORITY);
              }
            });
    byDeadline.values().removeIf(Map::isEmpty);
    return fresh.stream().filter(this::holds).toList();
  }

  private boolean isBacked(Instant deadline) {
    return deadline.equals(agreed) || signers(deadline).containsKey(keeper);
  }

  private Map<Integer, ExtensionSignature> signers(Instant deadline) {
    return byDeadline.getOrDefault(deadline, Map.of());
  }

  /** Whether it has that authority's signature on that deadline. */
  public boolean holds(ExtensionSignature signature) {
    return holds(signature.authority(), signature.deadline());
  }

  public synchronized boolean holds(int authority, Instant deadline) {
    return signers(deadline).containsKey(authority);
  }

  /** All that would move this deadline, the earliest first. */
  public synchronized List<ExtensionSignature> after(Instant deadline) {
    return byDeadline.tailMap(deadline, false).values().stream()
        .flatMap(signers -> signers.values().stream())
        .toList();
  }

  /** Those of them that are on the latest agreed deadline, or on one that the keeper has signed. */
  public synchronized List<ExtensionSignature> backedAfter(Instant deadline) {
    return after(deadline).stream().filter(one -> isBacked(one.deadline())).toList();
  }

  /** Those on exactly this deadline, by authority. */
  public synchronized List<ExtensionSignature> on(Instant deadline) {
    return List.copyOf(signers(deadline).values());
  }

  /** The latest extension past this deadline that t authorities have signed. */
  public synchronized Optional<Extension> complete(Instant deadline) {
    return agreed.isAfter(deadline)
        ? Optional.of(Extension.of(manifest, on(agreed)))
        : Optional.empty();
  }
}
