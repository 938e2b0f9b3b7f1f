# B2391: A forged stretch gets any ballot vouched for

State: fixed

- **Found by:** a model, in [a review](../second-review-of-casting.md) of [vouching](../four-organisations-vouch.md). No release had it.
- **How it showed:** A sequencer checks a true certificate, and then falls behind. Any `f + 1` lying replicas seal a stretch with that batch's digest over other ballots. Its feed calls them vouched for, so its counter skips their proofs.
  Four liars that need not be anyone's own replicas could so have honest counters open sums over invalid ballots.
- **Cause:** The flag went by the digest alone, and a stretch's entries are not checked against their digest.
- **Fix:** The sequencer keeps the items that it checked, and flags a batch only if each entry is among them.
- **Test:** `VouchedBatchesTest.anotherBallotUnderTheDigestOfAVouchedBatchIsNotFlagged` failed. It gives the batch to `VouchedBatches`, and forges no whole stretch.
