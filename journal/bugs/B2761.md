# B2761: On full links, a board that has crashed can fail to order anything more

State: open

- **Found by:** `ThinLinksTest`, in a full run of the suite. Its seed is fixed, but its keys and ballots are new each time, so its runs differ.
- **How it shows:** Ten simulated replicas on links of 1 Mbit/s all lose power in a burst of 300 ballots. Usually every ballot has its receipt within 50 s ([B1792](B1792.md)). In about one run in twenty, only some have after 400 s: 32, 110 and 183 in three such runs.
  Consensus has then sent about 300 MB, and workers under 10 MB of batches. No receipt was wrong.
- **How often:** 3 of 58 runs at e7338156, and 1 of 39 at ebce5a4e.
- **Cause:** Not established. Our guess is that a leader's large block fills its own link, so that it counts as silent and is skipped, and the next leader sends the same block. The timeout doubles, but `Pacemaker.silentAt` does not grow with it.
- **Test:** `ThinLinksTest.receiptsComeSoonAfterEveryReplicaHasCrashedInABurst`, unchanged. It cannot be marked as expected to fail, since it usually passes. **So it fails about one run of the suite in twenty.**
- **Next:** Save the election and ballots of a run that fails, so that it repeats. Then log why each round ends.
