# B226: `mirror --saved` passes over a distant worker that has the latest ballots

State: fixed

- **Found by:** a model, as the third tester of the operator's tools
- **How it showed:** The only intact workers were 0.6 s away, and had no sequencer. The copy got 11 of 31 entries, with no warning. `restore` refused it, and the manual then says that ballots are lost.
- **Cause:** The mirror took the highest head among two thirds of the replicas, and empty ones counted. The tail should have made up for that, but a worker with no sequencer answered a range that ran past its saved head with nothing, which reads as the end of its log.
- **Fix:** With `--saved` it waits for every worker's head. A worker gives all of a range that it has, and 503 while it cannot, so that the mirror names it.
- **Test:** `GoneBackBoardTest.aMirrorForARestoreWaitsForTheOneReplicaThatHasMore` got 400 for 900, and `SavedLogTest.aCopyOfAnOlderHeadGetsTheRestAsItsTail` 1 for 4. The first reproduction now exits with 0.
  The tester also showed it with an intact replica that was more than a whole tail ahead. That script exits with 0 at 64f9aa96.
- **Cost:** A machine that drops packets holds `mirror --saved` up for its time limit. Not measured.
