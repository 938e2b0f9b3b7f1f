# B115: A backup from half way through a change prints its code again

State: partly fixed

- **Found by:** a model, as the tester of the help desk's fixes.
- **How it showed:** The first of two registrars restored a backup that she had made while a request was pending. `roll replace` printed the same code again, for a new address, and even after it had been revoked.
- **Cause:** The restored file finds its change in the log, and takes the code for one that has never left.
- **Fix:** A code that the log shows as revoked or used is never printed. **Open:** a live one is printed again. The command notes that it only finishes an earlier one.
- **Test:** `OneCodeEachTest.aBackupFromHalfWayPrintsNoCodeThatWasRevokedSince` exited with 0 before. `aBackupFromHalfWayDoesNotPrintTheSameCodeAgain` is expected to fail.
- **Cost:** None.
- **Tried and failed:** The restored file and the log are byte for byte those of an ordinary third step, so only state outside both could tell. Using the request file for that was rejected on paper: one file's name often serves several requests in turn.
