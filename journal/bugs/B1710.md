# B1710: A counter serves its rotten last entries, though it has a whole copy

State: fixed

- **Found by:** a model, as a tester of the fix of [B1550](B1550.md), before its release.
- **How it showed:** One bit of an entry had changed in the data folder's file, and the restore was refused.
- **Cause:** Only the head in the file was checked.
- **Fix:** The file ends with a checksum.
- **Test:** `LastEntriesTest.theyOutlastTheBoardAndAnOldOrLostDataFolder`.
- **Cost:** None.
