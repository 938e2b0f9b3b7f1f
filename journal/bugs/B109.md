# B109: A backup of freshly restored folders forks the log

State: fixed

- **Found by:** a model, as the tester of the operator's tools
- **How it showed:** Copies that were taken between `restore` and the first start were put back later. All four said "ok", and five ballots with receipts were gone.
- **Cause:** `restore` wrote no stamp, and a folder with none passes for an original.
- **Fix:** `restore` stamps the sequencer's folder. The witnesses of B7 guard it too.
- **Test:** `RestoreTest.aBackupOfAFolderThatWasJustRestoredIsSeenAsACopy` failed, as the copy was not joining. In the first reproduction the copies now wait.
- **Cost:** A restored folder can be renamed, but no longer copied or moved to another disk before its first start.
