# S3: Wiping replicas in turn, with an added worker that is off, loses the newest ballots

State: fixed

- **Found by:** a model, as the tester of the operator's tools, by reading.
- **How it showed:** A wiped replica was healthy without the open bundle's batches of its added worker's lanes. After the last replica's turn nobody had them.
- **Cause:** That of [B55](B55.md): a worker fetched, and counted in its health, only the batches of its own lanes.
- **Fix:** That of B55. Every worker keeps all batches of the open bundle, and is not healthy without them.
- **Test:** `WorkerLossTest.replicasAreWipedInTurnWhileTheirAddedWorkersAreOff` wipes all four, and `aWipedReplicaWhoseAddedWorkerIsOffIsHealthyOnlyWithEveryBallot` checks the first step alone. Both fail when a worker is made to keep only its own lanes again.
- **Cost:** See B55.
