# B1611: After a snapshot, a clerk who was removed since can sign in again

State: fixed

- **Found by:** a model, as a tester of the fix of [B1603](B1603.md).
- **How it showed:** The desk's disk was put back. The staff and the log were the snapshot's, and the backup's later ones were kept aside.
- **Cause:** A book could not tell its own later copy from another election's. Nor did it follow a backup to the one that had succeeded it.
- **Fix:** Two books are one if their logs share a line, with its number and millisecond. `BookPair` then gives the book the lines that it lacks, and the staff whom those name. What the book has said of a name since stands. A desk lets nobody sign in until the backup has been in reach, and `roll backup` compares them before it names another backup.
- **Test:** `BookBackupTest`, and `AbsentBackupTest.aClerkWhoWasRemovedSinceASnapshotNeverSignsIn`.
- **Cost:** A desk that starts while its backup is out of reach allows no search either, until the disk is attached or another backup is made.
- **See also:** [B1746](B1746.md).

After 0.6.0, [a journal at the authorities](../the-register-as-a-cache.md#tests) replaced the backup that got each change, and the export. That page says where their tests went.
