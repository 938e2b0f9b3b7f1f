# B662: A stretch that only a damaged replica has can stop the board

State: open

- **Found by:** a model, as a reviewer, in 1 of 2,507 new seeds
- **How it showed:** Of four replicas, 4 is dead. Only 2 commits round 22, which ends a stretch. Its disk is then damaged, so that it keeps the stretch and loses the commit. After 119 simulated seconds the board had not gone on.
- **Cause:** Replica 2 reports round 22 as committed, and answers a fetch with no blocks. One claim cannot prove a stretch, so replica 3 never becomes ready, and round 23 has no quorum. That code is older than the overlapping rounds, but no older commit was tried.
- **Test:** `SimulatorTest.aStretchThatOnlyADamagedReplicaHasDoesNotStopTheBoard` is expected to fail. That the dead replica's return ends the stop is by reading only.
- **Plan:** Replicas send their finalize votes for uncommitted rounds again. Or `Recovery` counts a peer whose commit is a notarized block that this replica holds.
