# B811: Three slow replicas more than triple the p99 of ordering

State: fixed

- **Found by:** `PeakTest`, which passed at `7191dd6e`
- **How it showed:** With three replicas late by 50 or 300 ms, the simulated p99 of the next 10 s is 49 or 50 ms. The test allows 48.
- **Cause:** Each origin learns by itself that a verifier is late, by waiting out its patience and then asking another. That costs 14 of the 625 batches 40 to 55 ms, and the p99 is their median.
  [B752](B752.md)'s fix changed only the seed's schedule. Over 24 seeds of both cases the figure is 45 to 51 ms with that fix, and over the limit in 14 of 48 runs. At `7191dd6e` it is 46 to 51, and over in 12.
- **Tried and failed:** Giving up on every request to a worker once one of them is late changed no figure. A shorter patience or a spare verifier would add to the repeated work of an overloaded board, and was not tried.
- **Fix:** Every batch goes to every replica, so the first one shows all that have failed. A replica that has signed nothing for a little over a usual certificate's wait is no first choice as verifier (`OwedAcks`). That adds no work.
  Over four or five seeds of three faults, the figure fell from 46 to 49 ms to 21 to 25. Keeping that record for each worker, and not each replica, gave only 43 to 48, since a dead replica's other worker was tried next.
  It gains nothing 60 ms apart, where every origin has several batches on their way before any answer is due: 425 ms before and 423 after, with three paused.
- **Test:** `PeakTest.threeReplicasTurnSlowBy300Ms`, with its limit and seed unchanged.
