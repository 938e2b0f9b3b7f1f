# B182: The stamp takes a killed command for a copy, and a used copy for the original

State: fixed

- **Found by:** a model, as the tester of the help desk's second fixes.
- **How it showed:** `roll replace` was killed between a write and its stamp, and did not finish when run again. A copy on which one `lookup` had run printed its original's code for another address. The fix of B115 had brought in the first.
- **Cause:** The stamp was renewed only after a write. A copy doubted only the changes that were logged already, and then stamped itself.
- **Fix:** Before a write the stamp states the length that the file has at least. A copy journals every change that is under way as copied, and `replace` stops once for each such member.
- **Test:** `OneCodeEachTest.aFileThatWasMovedHalfWayCanStillFinishItsChange` now looks her up twice, and failed before. `FrozenRegistrarTest.aStampOutlastsAKillAndNoOlderCopy` checks the stamp alone, and passed with its call taken out of the register. `aCommandThatDiesBetweenAWriteAndItsStampIsNotTakenForACopy` then fails. The first reproductions now exit with 0.
- **Cost:** One more small synced write for each of the register's.
