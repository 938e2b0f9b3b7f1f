# B43: A power cut as voting opens wedges the board

State: fixed

- **Found by:** a model, as the review of the board
- **How it showed:** One replica had committed the first block. After the restart the other three stayed `joining`, and `start-late` did nothing.
- **Cause:** They restarted with no block, and so as joining. Once they had fetched the block, the permit was ignored.
- **Fix:** A journal with this replica's vote for a block counts as having started, so no operator is needed. And the permit ends joining for as long as the log has no entry and the disk shows no loss.
- **Test:** `StartTest.aPowerCutDuringTheFirstBlockNeedsNoOperator`, which is the first reproduction without its late start, and `aLateStartWorksUntilTheLogHasAnEntry`. In both no head was certified before the fix.
- **Cost:** None known. Not measured.
