# B928: Losing the registrar's disk loses all that it confirmed since the last backup

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** On the backup, corrections are gone. A member whose code was replaced since can be neither given another nor taken off the roll.
- **Cause:** The register has one copy, and an old copy does not follow the replacements in the board's log.
- **Fix:** The latest `roll backup` gets each change before it is confirmed. A copy that is old all the same takes replacements, moves and revocations from the board. [The design](../a-second-copy-of-the-register.md) has the options. A register with no backup in reach is [B1200](B1200.md).
- **Test:** `LatestBackupTest`, `OldCopyTest`, and lost disks in `RegistrarModelTest`.
- **Cost:** Each write is made twice. The latest backup no longer stays as it was made.
- **See also:** [B1426](B1426.md), for a backup under a new name.

After 0.6.0, [a journal at the authorities](../the-register-as-a-cache.md#tests) replaced the backup that got each change, and the export. That page says where their tests went.
