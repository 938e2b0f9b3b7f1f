# B1200: With no backup in reach, a lost disk takes corrections with it, and a snapshot can go unnoticed

State: open

- **Found by:** a model, while fixing [B928](B928.md) and [B1012](B1012.md).
- **How it showed:** If no `roll backup` was made, or its disk is detached, corrections and late members are on one disk. A snapshot from the middle of a change prints that code again. The desk's staff and log are in no backup.
- **Cause:** The board holds nothing about a person, and does not learn whether a code was printed. So a snapshot and a kill leave the very same disk and board, and no program can tell them apart.
- **Test:** `OneOwnerTest.aRegisterFromASnapshotPrintsNoCodeTwiceEvenWithNoBackup` is expected to fail.
- **Meanwhile:** Make a backup on another disk, and leave it attached.
