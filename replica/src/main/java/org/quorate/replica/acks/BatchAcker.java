package org.quorate.replica.acks;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * When a worker gives its ack for another replica's batch. The worker supplies the steps, and so
 * does the simulator.
 *
 * @param <B> a batch with its entries
 */
public interface BatchAcker<B> {
  /** A signature, or else why there is none. */
  record Answer(byte[] signature, Optional<Refusal> refusal) {
    static Answer refusing(Refusal refusal) {
      return new Answer(new byte[0], Optional.of(refusal));
    }
  }

  /** An entry is either invalid, which no honest replica sends, or may be admitted later. */
  record Refusal(boolean invalid, String cause) {}

  /** Makes every check but that of ballots' proofs. */
  Optional<Refusal> screen(B batch);

  /** Checks the ballots' proofs. */
  CompletableFuture<Optional<Refusal>> verify(B batch);

  /** Completes with the signature of that kind, once the batch is on stable storage. */
  CompletableFuture<byte[]> storeAndSign(B batch, boolean verified);

  /** The disk and the verifier work at once, so a signature is held until both are done. */
  default CompletableFuture<Answer> answer(B batch, boolean verify) {
    Optional<Refusal> refusal = screen(batch);
    if (refusal.isPresent()) {
      return CompletableFuture.completedFuture(Answer.refusing(refusal.get()));
    }
    CompletableFuture<Optional<Refusal>> verdict =
        verify ? verify(batch) : CompletableFuture.completedFuture(Optional.empty());
    return storeAndSign(batch, verify)
        .thenCombine(
            verdict,
            (signature, found) ->
                found.isEmpty() ? new Answer(signature, found) : Answer.refusing(found.get()));
  }
}
