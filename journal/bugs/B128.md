# B128: `status` says that the board has no quorum while members vote

State: fixed

- **Found by:** a model, as the tester of the board's fixes.
- **How it showed:** With a worker down in f + 1 replicas, the others stayed `starting` after a restart. `status` exited with 1, and all members got receipts. The fix of B4 had brought this in.
- **Cause:** Such a worker serves, but `status` and the status page counted only healthy ones.
- **Fix:** Both count a worker that awaits only the others' unordered ballots. Its `/health` stays 503, since it cannot yet stand in for a peer that is wiped.
- **Test:** `StatusProbeTest.aReplicaThatServesWhileItAwaitsOthersBatchesIsPartOfTheQuorum` failed before. The first reproduction was rerun, and `status` exits with 0. The page's side has `nodes.test.ts`, "replicas that serve while they await...", which fails without its line.
- **Cost:** It hid another fault, [B174](B174.md).
- **Tried and failed:** A 200 for such a worker would be the wrong answer, since operators wipe the next replica on it. A worker signs alone while its sibling is down, so the live worker of a replica cannot speak for the dead one. The 503 says that it serves, and what it awaits.
