# B336: `extend` takes another election's deadline from its counter

State: fixed

- **Found by:** a model, as the tester of the fix of [B213](B213.md)
- **How it showed:** The operator's node ran on another definition with the same keys. With the right folder and a live board, `extend` refused a good time, and said that the other's time was in effect.
- **Cause:** `/closing/deadline` named no election, and nor did the 410 that stood for the close.
- **Fix:** That answer now has the election, the deadline and the close, and counts only for its own election. A hold of another election no longer stops the command either.
- **Test:** `KnownLogTest.itBelievesItsOwnCounterAndNoneThatCountsAnotherElection` came with the new answer. The tester's script now exits with 0.
- **Cost:** None.
