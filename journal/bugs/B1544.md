# B1544: A backup's disk that hangs blocks every command of the registrar

State: fixed

- **Found by:** a model, reading the code.
- **How it showed:** With a pipe in place of the backup's rollback file, opening the register never ended, and kept its lock.
- **Cause:** Each turn read the backup in its own thread, with no limit.
- **Fix:** `BackupDisk` does that work in another thread, and gives it up after 15 s. The backup then counts as out of reach.
- **Test:** `LatestBackupTest.aDiskThatHangsRefusesAChangeAndHoldsUpNothing`.
- **Cost:** Each command waits 15 s for such a disk, until another backup is made.

After 0.6.0, [a journal at the authorities](../the-register-as-a-cache.md#tests) replaced the backup that got each change, and the export. That page says where their tests went.
