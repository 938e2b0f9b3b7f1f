# B2281: A worker with a slow, busy disk says that it hangs

State: fixed

- **Found by:** the simulator, after a change to the sequencer's mail moved its schedule.
- **How it showed:** With syncs of 5 s at one replica, its worker said that its disk had not answered, and so refused ballots.
- **Cause:** Batches that were fetched from peers waited 44 s for the store's monitor, which the storage thread took again after each sync. That wait was timed as work on the disk.
- **Fix:** Writers of batches take turns at a fair lock, and only the holder is timed.
- **Test:** `WholeBoardTest.slowDisksSlowTheBoardInProportion`, unchanged.
