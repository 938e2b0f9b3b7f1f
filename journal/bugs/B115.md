# B115: A backup from half way through a change prints its code again

State: fixed

- **Found by:** a model, as the tester of the help desk's fixes.
- **How it showed:** The first of two registrars restored a backup that she had made while a request was pending. `roll replace` printed the same code again, for a new address, and even after it had been revoked.
- **Cause:** The restored file finds its change in the log, and takes the code for one that has never left. The file and the log are byte for byte those of an ordinary third step.
- **Fix:** A code that the log shows as revoked or used is never printed. While a change is under way, a stamp beside the file states the file's `ctime`, which no copy keeps. A copy counts every code that the log has activated as perhaps handed out.
- **Test:** `OneCodeEachTest`: `aBackupFromHalfWayPrintsNoCodeThatWasRevokedSince`, `aBackupFromHalfWayDoesNotPrintTheSameCodeAgain` and `aFileThatWasMovedHalfWayCanStillFinishItsChange`. Each exited with 0 before.
- **Cost:** A file that is only moved half way, or that 0.4.0 left half way, needs `roll add` for its last step. A snapshot of the whole disk brings the stamp back too, and no file on that disk can show it.
- **Tried and failed:** On paper: using the request file as the outside state. One file's name often serves several requests in turn.
