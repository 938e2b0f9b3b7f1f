# B259: A restart makes a replica forget the witness that stopped it

State: fixed

- **Found by:** a model, as the tester of the fixes to closing, by reading.
- **How it showed:** A counter had stopped a board on snapshots. The replicas were restarted while it was down, and went on with their shorter log.
- **Cause:** The witness's head was only in memory.
- **Fix:** A sequencer keeps the largest head that it lacks in the file `witnessed`, and each start counts it as an answer.
- **Test:** `WitnessTest.aRestartDoesNotMakeItForgetAWitnessThatHasGoneDown` failed with "replica 1 went on".
- **Cost:** One small synced write when a replica starts behind a witness. Not measured.
- **Tried and failed:** Marking the folder as joining was weighed and dropped: replicas that are only a little behind after a power cut would then wait for each other.
