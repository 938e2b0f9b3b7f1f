# B1426: A register from a snapshot knows only its backup's earlier name

State: fixed

- **Found by:** a model, as a tester of the fix of [B1210](B1210.md).
- **How it showed:** After the snapshot she made a backup under a new name, and corrected an address. The snapshot was put back, and the correction was gone, though both backups were attached.
- **Cause:** The note that names the latest backup lies beside the register, and goes back with it. The earlier backup does not name the later one.
- **Fix:** A new backup leaves a note beside the one before it, and a register follows those notes to the newest. If one of them is out of reach, it makes no change.
- **Test:** `LatestBackupTest.aSnapshotFindsABackupThatWasMadeSinceUnderAnotherName` and `aSnapshotFollowsBackupsThatTakeTurns`.
- **Cost:** A small file beside each earlier backup.
- **See also:** [B1200](B1200.md), for a snapshot that no backup in reach can know of.

After 0.6.0, [a journal at the authorities](../the-register-as-a-cache.md#tests) replaced the backup that got each change, and the export. That page says where their tests went.
