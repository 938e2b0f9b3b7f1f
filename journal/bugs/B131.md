# B131: The whole-board simulator hangs once a worker looks for a fork

State: fixed

- **Found by:** a model, in a run of CI.
- **How it showed:** `WholeBoardTest.aSeedKeepsEveryPromise` spun for 13 minutes, until it was killed.
- **Cause:** `BranchWatch` starts threads with a call that the simulator did not replace. They inherited their parent's scheduler, which took their turns for the parent's. The product was not at fault.
- **Fix:** `SimJdk` replaces that call, and the other waits and draws that the record's reader uses. A virtual thread that inherits a scheduler now fails the run at once.
- **Test:** `WholeBoardTest`, with the same seeds and planted bugs.
- **Cost:** None.
