# B1746: A snapshot undoes a removal of staff that no backup in reach has

State: a limit

- **Found by:** a model, while fixing [B1611](B1611.md).
- **How it shows:** A clerk is removed while there is no backup, or while it is out of reach. The desk's disk is put back before the backup has that. She can sign in again. So she can if the backup has it, but its copy cannot be read, or a new backup is made from the snapshot while that one is away.
- **Cause:** Nothing that the desk can read knows of the removal, or of the snapshot.
- **Fix:** The staff are lines of [the journal at the authorities](../the-register-as-a-cache.md), so a removal outlasts any snapshot, with no backup.
- **Test:** `BookJournalTest.aClerkWhoWasRemovedSinceASnapshotNeverSignsIn`.
- **What remains:** A removal while too few authorities answer, and a snapshot that is put back before a desk has stored it. Refusing that removal would leave her able to sign in meanwhile too. So it takes effect at once, and `desk remove` exits with 1 and says why.
