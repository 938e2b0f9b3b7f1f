# B1016: `keys passphrase` and `roll backup`, run as root, lock the files' owner out

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** Both exited 0, and the owner then got "permission denied".
- **Cause:** The new file, or the lock file, is the caller's, with mode 0600.
- **Fix:** Lock files, logs and the desk's file are made through `Ownership`, as replaced files are ([B971](B971.md)).
- **Test:** `LatestBackupTest.rootLeavesEveryFileToTheRegistrar`, which runs only as root.
- **Cost:** None.
- **See also:** [B1428](B1428.md), for a backup in root's own folder.

After 0.6.0, [a journal at the authorities](../the-register-as-a-cache.md#tests) replaced the backup that got each change, and the export. That page says where their tests went.
