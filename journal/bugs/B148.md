# B148: A restore writes no second copies, so with a worker gone in each replica a bundle is nowhere

State: fixed

- **Found by:** a model, as the second tester of the operator's tools
- **How it showed:** One worker of each of four replicas was gone for good, and the rest were restored. No new folder had bundle 1, so 256 ballots could not be read.
- **Cause:** The fix of B82 gave some bundles two owners. `restore` still wrote each to its first, and left the second to fetch it.
- **Fix:** `restore` asks `BundleOwners`, as a worker does.
- **Test:** `RestoreTest.anyOneRestoredWorkerOfEachReplicaHoldsTheWholeLogBetweenThem` found 0 second copies where 2 are due. The first reproduction passes.
- **Cost:** A restore writes the copies that the workers would have fetched. Not measured.
