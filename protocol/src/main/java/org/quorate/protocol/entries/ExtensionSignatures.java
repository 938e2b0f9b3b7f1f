package org.quorate.protocol.entries;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.quorate.protocol.definition.Manifest;

/** Checked signatures on later deadlines, gathered until t agree on one. Thread-safe. */
public final class ExtensionSignatures {
  /** Only an authority's latest deadlines are kept, so a liar crowds out none but its own. */
  private static final int MAX_PER_AUTHORITY = 8;

  private final Manifest manifest;
  private final Map<Integer, TreeMap<Instant, ExtensionSignature>> byAuthority = new TreeMap<>();

  public ExtensionSignatures(Manifest manifest) {
    this.manifest = manifest;
  }

  public synchronized void add(ExtensionSignature signature) {
    var own = byAuthority.computeIfAbsent(signature.authority(), _ -> new TreeMap<>());
    own.putIfAbsent(signature.deadline(), signature);
    if (own.size() > MAX_PER_AUTHORITY) {
      own.pollFirstEntry();
    }
  }

  /** All that would move this deadline, by authority. */
  public synchronized List<ExtensionSignature> after(Instant deadline) {
    return byAuthority.values().stream()
        .flatMap(own -> own.tailMap(deadline, false).values().stream())
        .toList();
  }

  /** Those on exactly this deadline, by authority. */
  public List<ExtensionSignature> on(Instant deadline) {
    return after(Instant.MIN).stream().filter(one -> one.deadline().equals(deadline)).toList();
  }

  /** The latest extension past this deadline that t authorities have signed. */
  public synchronized Optional<Extension> complete(Instant deadline) {
    return after(deadline).stream()
        .map(ExtensionSignature::deadline)
        .distinct()
        .sorted(Comparator.reverseOrder())
        .map(this::on)
        .filter(signatures -> signatures.size() >= manifest.definition().threshold())
        .findFirst()
        .map(signatures -> Extension.of(manifest, signatures));
  }
}
