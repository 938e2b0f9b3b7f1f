# B1012: A register that is put back from a disk's snapshot can print a new code twice

State: fixed

- **Found by:** a model, reading the code.
- **How it showed:** By reading: the stamp beside the file goes back with it, so a change that was under way seems never to have been handed out.
- **Cause:** Nothing outside that disk records that a code was handed out.
- **Fix:** A register that is behind its latest backup takes the later lines from it, and so knows what was handed out. A register with no backup in reach is [B1200](B1200.md).
- **Test:** `LatestBackupTest.aRegisterFromASnapshotTakesItsChangesBackAndPrintsNoCodeTwice`.
- **Cost:** See [B928](B928.md).

After 0.6.0, [a journal at the authorities](../the-register-as-a-cache.md#tests) replaced the backup that got each change, and the export. That page says where their tests went.
