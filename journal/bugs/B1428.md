# B1428: Root's backup into its own folder ends the registrar's

State: open

- **Found by:** a model, as a tester of the fix of [B1016](B1016.md).
- **How it showed:** The registrar had a working backup. Root made another, in a folder that she cannot write, and read "Later changes reach it too". Her next correction was in neither, as its note said.
- **Cause:** `RegisterBackup.make` names each new backup the latest, without checking that the register's owner can write beside it.
- **Test:** `LatestBackupTest.rootsOwnCopyDoesNotTakeThePlaceOfHers` is expected to fail. It runs only as root.
- **Why it stays:** No fix was tried.
