package org.quorate.replica.sequencer;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.quorate.consensus.Digest;

/**
 * The latest batches that {@link OwnReplicas} vouch for, by signatures that this very sequencer has
 * checked. That a certificate is in the log is not enough, since the log rests on others' word.
 * Thread-safe.
 */
final class VouchedBatches {
  /** Some tens of seconds of the peak. Forgetting one only makes a counter verify it. */
  private static final int REMEMBERED = 1 << 14;

  private final Committee committee;
  private final SequencedSet<Digest> batches = new LinkedHashSet<>();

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
    if (batches.add(certificate.digest()) && batches.size() > REMEMBERED) {
      batches.removeFirst();
    }
  }

  /** Sets each batch's flag, or clears it. */
  synchronized List<Feed.Batch> mark(List<Feed.Batch> logged) {
    return logged.stream().map(one -> one.vouched(batches.contains(one.digest()))).toList();
  }
}
