# B85: A replica that cannot dial its own address keeps the election from closing

State: fixed

- **Found by:** a model, as the tester of the promises
- **How it showed:** Behind a router that does not loop ports back, and with f others down, a replica gave receipts, but the
  deadline never closed the election.
- **Cause:** A worker learnt its own clock, and a process learnt of its own sequencer, by a call to its published address.
- **Fix:** Both count with no call. An authority's servers likewise read a counter in their own process directly.
- **Test:** `DeadlineTest.aBareQuorumClosesThoughOneOfItCannotCallItsOwnAddresses`, which timed out before with the replica
  `cut_off`. The first reproduction now has the result 2 s after the grace.
- **Cost:** None.
