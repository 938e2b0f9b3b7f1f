# B301: One replica that trickles holds `mirror --saved` for two minutes

State: fixed

- **Found by:** the drill `greedy-liars`.
- **How it showed:** The scenario killed `mirror --replicas --saved` after its 120 s.
- **Cause:** B226's fix waits a minute for every worker's head, and each of those reads had the limit meant for a MiB on a thin link. So a liar used the whole minute, and then two reads of 30 s for its tail.
- **Fix:** Every read of a worker for a restore has the same 30 s, the head's too. A worker that misses it is still asked for its tail, and is named if that fails.
- **Test:** `GoneBackBoardTest.aMirrorForARestoreLimitsEachReadOfAReplicaThatTrickles` failed after 61 s before the fix. The scenario passes at 2f6b6f15, on ten cores. A run on cores that others shared had failed before it reached the mirror.
- **Cost:** A liar that trickles still holds the command for three reads.
- **Tried and failed:** Not built: asking no more of a worker that missed its head. That is quicker, but would pass over an honest one that was slow for a moment.
