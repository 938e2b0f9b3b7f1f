# B90: On a full disk, `extend` leaves a counter that neither stops nor counts

State: fixed

- **Found by:** a model, as the tester of the count
- **How it showed:** It logged "No space left on device", missed the close, and said that it was ready.
- **Cause:** The hold and the signatures were written outside `CounterFiles.orHalt`, and the failure was retried at the start of
  every round.
- **Fix:** Both go through `orHalt`, which stops the node with status 74.
- **Test:** `LaterDeadlinesTest.aFailedWriteOfAHoldOrASignatureStopsTheNode`, which timed out before. The first reproduction now
  exits with 0.
- **Cost:** None.
