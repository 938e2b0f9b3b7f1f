# B144: Clocks that are fast in turn add up, and open the election early

State: fixed

- **Found by:** a model, as the second tester of the fixes to closing
- **How it showed:** Four clocks were each an hour fast for 5 s, one at a time. Then one fast clock gave 10 members receipts 28 minutes before the opening.
- **Cause:** The fix of B126 remembered for good who had once ordered a mask.
- **Fix:** The path of every frame and probe says whether its sender has opened. Only each authority's latest word counts, and it lapses after 2 s.
- **Test:** `LineTest.clocksThatAreFastInTurnOpenNothing`, `fastClocksThatHaveSinceFallenSilentOpenNothing` and `aServerGivesMasksBeforeItsOwnOpeningOnlyWhileFourOthersHaveOpened`. The first two fail if a word is kept for good. The first reproduction passes: none of 10 had a receipt.
- **Cost:** A new route, `/relay/early`. All authorities need this release.
