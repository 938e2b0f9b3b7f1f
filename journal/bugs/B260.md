# B260: A witness's head is still lost before a quorum is up, through damage, or in a restore

State: fixed

- **Found by:** a model, as the tester of the fix of B259.
- **How it showed:** A board on snapshots went on in three ways, after a counter that had saved more went down: replicas that had heard it before a quorum was up were restarted; the file `witnessed` was damaged on three of four; or the manual's restore was run `--without` that counter.
- **Cause:** The head was saved only when a replica was about to be ready. A damaged file read as none. A restore did not ask for it.
- **Fix:** The head is saved as soon as it is heard. A replica that finds the file damaged is joining, and the file is emptied once the log holds the head, so that later damage is harmless. A restore refuses a copy that lacks any replica's head, unless that replica is disbelieved.
- **Test:** `WitnessTest.aWitnessIsRememberedThoughItWasHeardBeforeAQuorumWasUp`, `aDamagedRecordOfAWitnessIsNotTakenForNone` and `aRestoreHeedsAWitnessThatIsDownThroughTheReplicasThatHeardIt` each failed. The three first reproductions pass.
- **Cost:** A lying replica can make a restore name it in `--disbelieve`, as it could before.
