# B811: Three slow replicas more than triple the p99 of ordering

State: open

- **Found by:** `PeakTest`, which passed at `7191dd6e`
- **How it showed:** With three replicas late by 50 or 300 ms, the simulated p99 of the next 10 s is 49 or 50 ms. The test allows 48.
- **Cause:** Each origin learns by itself that a verifier is late, by waiting out its patience and then asking another. That costs 14 of the 625 batches 40 to 55 ms, and the p99 is their median.
  [B752](B752.md)'s fix changed only the seed's schedule. Over 24 seeds of both cases the figure is 45 to 51 ms with that fix, and over the limit in 14 of 48 runs. At `7191dd6e` it is 46 to 51, and over in 12.
- **Tried and failed:** Giving up on every request to a worker once one of them is late changed no figure. A shorter patience or a spare verifier would add to the repeated work of an overloaded board, and was not tried.
- **Test:** `PeakTest.threeReplicasTurnSlowBy300Ms` is expected to fail, at exactly 50 ms. The case of 50 ms passes by chance since [B1430](B1430.md)'s fix changed the schedule again. Their limit and seed are unchanged.
  That chance is in the code and the seed, and not in the run. Six JVMs, with other collectors, hash codes and numbers of cores, each gave 46 ms and the same 443,795 messages. So it fails only after a change to the sequencer or its simulator.
