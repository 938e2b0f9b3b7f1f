# B153: A stretch outlives the commit that ended it, and a quorum waits for ever

State: fixed

- **Found by:** the simulator, in seed 3001069 with short stretches.
- **How it showed:** After a crash, one replica alone had the last stretch, and no finalization of its last block. It could show that block to nobody. A starting replica waited to reach it, and the fourth was down.
- **Cause:** A stretch was written before the commit that completed it.
- **Fix:** The commit is written and synced first.
- **Test:** `ChainStoreTest.noStretchOutlivesTheCommitThatEndedIt` failed, with an earlier finalization.
- **Cost:** At most one more sync for each stretch, which has about 1,024 entries. Not measured.
