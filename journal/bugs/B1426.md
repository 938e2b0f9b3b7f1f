# B1426: A register from a snapshot knows only its backup's earlier name

State: open

- **Found by:** a model, as a tester of the fix of [B1210](B1210.md).
- **How it showed:** After the snapshot she made a backup under a new name, and corrected an address. The snapshot was put back, and the correction was gone, though both backups were attached.
- **Cause:** The note that names the latest backup lies beside the register, and goes back with it. The earlier backup does not name the later one.
- **Test:** `LatestBackupTest.aSnapshotFindsABackupThatWasMadeSinceUnderAnotherName` is expected to fail.
- **Why it stays:** No fix was tried.
