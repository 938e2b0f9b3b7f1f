package org.quorate.replica.sequencer;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.quorate.consensus.Digest;

/**
 * The latest batches that {@link OwnReplicas} vouch for, by signatures that this very sequencer has
 * checked. That a certificate is in the log is not enough, since the log rests on others' word.
 * Thread-safe.
 */
final class VouchedBatches {
  /** Over ten seconds of the peak. Forgetting a batch only makes a counter verify it. */
  private static final int REMEMBERED_ITEMS = 1 << 17;

  private final Committee committee;
  private final SequencedMap<Digest, List<Item>> batches = new LinkedHashMap<>();
  private int remembered;

  VouchedBatches(Committee committee) {
    this.committee = committee;
  }

  /** As {@link Committee#verifiesAll}, and it learns from the certificates if they are valid. */
  boolean verifiesAll(List<Certificate> certificates) {
    boolean valid = committee.verifiesAll(certificates);
    if (valid) {
      certificates.stream().filter(committee.own()::vouchFor).forEach(this::remember);
    }
    return valid;
  }

  private synchronized void remember(Certificate certificate) {
    List<Item> items = certificate.header().items();
    if (batches.putIfAbsent(certificate.digest(), items) == null) {
      remembered += items.size();
    }
    while (remembered > REMEMBERED_ITEMS) {
      remembered -= batches.pollFirstEntry().getValue().size();
    }
  }

  /** Sets each batch's flag, or clears it. */
  synchronized List<Feed.Batch> mark(List<Feed.Batch> logged) {
    return logged.stream().map(one -> one.vouched(holds(one))).toList();
  }

  /** The digest alone is not enough, since a stretch can put any entries under it. */
  private boolean holds(Feed.Batch logged) {
    List<Item> items = batches.get(logged.digest());
    return items != null
        && logged.entries().stream()
            .allMatch(
                one -> one.index() < items.size() && items.get(one.index()).equals(one.item()));
  }
}
