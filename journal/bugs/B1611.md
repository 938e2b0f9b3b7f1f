# B1611: After a snapshot, a clerk who was removed since can sign in again

State: open

- **Found by:** a model, as a tester of the fix of [B1603](B1603.md).
- **How it shows:** The desk's disk is put back. The staff and the log are the snapshot's. The backup's later ones are kept aside, with a note.
- **Cause:** A book does not name its election, so it cannot tell its own later copy from another election's.
- **Test:** `BookBackupTest.aBookFromASnapshotTakesWhatTheCopyHas` is expected to fail.
- **Why it stays:** Taking any later copy gave a new election the last one's staff, and was undone. A book that names its election, and follows each renamed backup, was not built.
