# B185: A withdrawal after its time has passed leaves the counter unwilling for good

State: fixed

- **Found by:** a model, as the third tester of the fixes to closing
- **How it showed:** An operator withdrew a time that had already passed. Her counter never agreed to close until it was restarted.
- **Cause:** The fix of B143 let the wait go on only after a poll of the board's clocks had succeeded. A poll for an earlier time than
  one that had passed was not counted.
- **Fix:** Every poll that succeeds is counted.
- **Test:** `LaterDeadlinesTest.aWithdrawalAfterItsTimeHasPassedLeavesItWilling`, which never signed before. The tester's script now exits with 0.
- **Cost:** None.
