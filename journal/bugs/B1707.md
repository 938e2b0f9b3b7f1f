# B1707: A list that was exported with no counter in reach leaves a revoked code good

State: fixed

- **Found by:** a model, as a tester of the fix of [B1550](B1550.md), before its release.
- **How it showed:** A member got a new code, which the counters kept, and was then taken off the roll. The registrar named her in an export from an old copy while the authorities were down. The restore took her new code from the counters, and it voted.
- **Cause:** The list revoked her first code. It was bound to the copy's head, and not to the log that the restore built on.
- **Fix:** Every export asks the counters, and its list names the head after their entries. A restore refuses a list for another head than its own.
- **Test:** `RestoredRollTest.aNamedMemberLosesTheCodeThatACounterGivesBack`.
- **Cost:** If counters have kept entries that the copy lacks, even her newest file must export while one of those is in reach.
