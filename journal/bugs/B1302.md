# B1302: An old hold, or a slow clock, lets a counter close before the time that its operator signed

State: fixed

- **Found by:** a model, by reading.
- **How it showed:** In a test, a data folder with an old withdrawal was put back, and the counter gave up its newer hold. An old `KEYFILE.signed/` did the same. By reading, a time that was signed again on a machine with a slow clock stayed waived at the workers.
- **Cause:** The hold in the data folder was taken to be the newer of two, and any hold to be current. The command dated its stance by its clock alone.
- **Fix:** Of two holds the later time wins, unless a stance waives it, and a time that [a stance](B121.md) stands by is waited for whatever an old hold says. The command dates its stance after any that a counter or worker shows it.
- **Test:** `OwnHoldTest.anOldDataFoldersWithdrawalUndoesNoNewerHold`, `anOldOneGivesWayToATimeThatSheHasSignedElsewhereSince`, and `LaterCloseTest.aSlowClockDoesNotLeaveHerTimeWaived`.
- **Cost:** A counter that is put back to a hold which she has since withdrawn waits for that time, as it did before. `quorate status` names it, and she withdraws again.
