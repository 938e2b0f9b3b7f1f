# B191: Snapshots of two ages fork the log, though the counters answer in time

State: fixed

- **Found by:** a model, as the second tester of the fixes to the board
- **How it showed:** Three replicas on older snapshots caught up with a fourth on a later one. The counters then came up, were never asked, and five positions were given again.
- **Cause:** The second fix of B7 stopped asking witnesses once the log had grown, and catching up counted as that.
- **Fix:** It stops only once the log has grown after this run has itself voted for entries.
- **Test:** `WitnessTest.catchingUpWithALaterSnapshotDoesNotEndTheAsking` failed with "it never came to be that it names the witness". The first reproduction passes: all replicas wait to be restored, and give no receipt.
- **Cost:** None.
