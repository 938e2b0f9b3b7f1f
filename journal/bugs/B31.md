# B31: Status exits with 0, and health is 200, while the election is stuck

State: fixed

- **Found by:** models, as the first check of the promises and the tester of the count
- **How it showed:** `status` listed every node as up and exited with 0 while counters reached no replica and the close was 40 s overdue, while workers could not
  reach each other and no ballot got a receipt, and while four of seven counters were dead.
- **Cause:** An authority stopped watching the board once it had seen it, which is [B111](B111.md). A worker's health left out its own stalled ballots. `status` counted
  counters only after the deadline, took a wrong opening for a right one, and called the close overdue only if someone held it back.
- **Fix:** A worker whose ballots have gone unordered for 5 s is `cut_off`, until the grace period ends. `status` needs t counters in every phase, leaves out those that most
  counters exclude, and reports any close that is 15 s late. It no longer exits with 1 while voting is open because counters are catching up, which had made
  `ClosingTest` fail once. A new metric and alert tell of an overdue close. Workers that are cut off from each other show only once a ballot has tried.
- **Test:** `HealthTest.aWorkerWhoseBallotsCannotBeOrderedIsNotReadyThoughTheSequencersAreWell`, `CutOffTest`, and three tests of `StatusProbeTest`, which found no
  problem before. `countersThatAreCatchingUpStopNoBallot` failed when its fix was taken out, with "The count needs 2 authorities and has 0". The independent check has a new scenario, `outages-SEED`.
  `outages-1` passed on the new code, and was not run on the old. Its first draft used up the roll, so members now come only while they are watched.
  A longer draft added a mirror in each round, two rounds with empty disks and one at the close. It used up the roll in its eighth round, and was not kept.
  It now has rounds with cut links and empty disks, and faults at the close and during the count. They found [B228](B228.md) and [B229](B229.md).
  The count's tester's reproduction now exits with 0. The first check's scenario `blind-status` was not rerun.
- **Cost:** `status` asks each counter one more question. Not measured.
