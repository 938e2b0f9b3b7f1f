# B976: A confirmed revocation is lost, though someone still knows of it

State: fixed

- **Found by:** a model, as a reviewer.
- **How it showed:** Every node lost its data folder, a second `start-late` was taken, and a revoked code voted. Snapshots of those folders would do the same. And with two registrars, a restore dropped a revocation that only the first one's file held.
- **Cause:** Counters remembered the log only in their data folders. A registrar on a backup could not sign a revocation again until the board ran, and the code could vote first.
- **Fix:** A counter keeps a head that covers every revocation beside its keys (`RevocationsHead`). `start-late`, `restore` and a starting board already heed a counter's head, so all three refuse.
  `roll export --revoked ID` signs a revocation again, so one that survives only in the other registrar's file, the desk's log or a mail is back before any ballot.
- **Test:** `LostChangesTest.aRevocationBarsASecondLateStartThoughEveryDataFolderIsLost` and `RestoredRollTest.aRevocationThatHerBackupLacksIsSignedAgainOnHerWord`.
- **Cost:** One small write for each checkpoint with a new revocation, and one option.
- **See also:** [B1300](B1300.md), for a loss of every node's whole machine, [B1427](B1427.md), for a replacement, and [B766](B766.md), where nobody knows.
