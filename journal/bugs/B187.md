# B187: Workers without their sequencers cannot be mirrored in parts

State: fixed

- **Found by:** a model, as the second tester of the fixes to the board
- **How it showed:** with the sequencers' disks lost, `mirror --replicas --saved` ended with "the bundle ends after 1 of its 8 entries". B149's fix had brought B8 back.
- **Cause:** the mirror now read parts from `/saved-entries/`, which used only the worker's live index. Only whole tiles came from the log under the saved head.
- **Fix:** that route serves whatever lies under the saved head from the same view as the tiles. A reader who gets fewer entries than it asked for takes the tile.
- **Test:** `SavedLogTest.theWorkersOfOneReplicaServeEveryBallotThatTheyGaveAReceiptFor` failed with that message. It did catch the bug, but had not been run with B149's fix. The first reproduction now exits with 0.
- **Cost:** none.
