# B300: A test of the terminal fails now and then, on a failure that no network gives

State: fixed

- **Found by:** CI, on a commit that had passed it before.
- **How it showed:** `TerminalTest.theCopyIsAskedAgainWhileSheWaits` ended with `IllegalStateException: connection refused`.
- **Cause:** The tests' cluster failed a request with an unchecked exception, where `Network` promises `Unreachable`. The terminal compares the replicas' heads after a receipt. That reaches the network in its own thread only if no background comparison has finished yet, which was a race.
- **Fix:** Both fakes that failed so now fail with `Unreachable`. The product is unchanged.
- **Test:** `TerminalTest.aClientThatHasNeverReachedTheBoardEndsWithTheCopysReceipt` forces that order. It failed with CI's message before the fix.
- **Cost:** None.
