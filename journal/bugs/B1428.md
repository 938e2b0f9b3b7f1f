# B1428: Root's backup into its own folder ends the registrar's

State: fixed

- **Found by:** a model, as a tester of the fix of [B1016](B1016.md).
- **How it showed:** The registrar had a working backup. Root made another, in a folder that she cannot write, and read "Later changes reach it too". Her next correction was in neither, as its note said.
- **Cause:** `RegisterBackup.make` names each new backup the latest, without checking that the register's owner can write beside it.
- **Fix:** Root's copy becomes the latest only if the register's owner can reach and write it. Otherwise the command says that no later change reaches it.
- **Test:** `LatestBackupTest.rootsOwnCopyDoesNotTakeThePlaceOfHers`, which runs only as root.
- **Cost:** Only modes and the register's own group count. For a folder that she reaches in another way, she makes the backup herself.

After 0.6.0, [a journal at the authorities](../the-register-as-a-cache.md#tests) replaced the backup that got each change, and the export. That page says where their tests went.
