# B55: Switching off added workers loses ballots that have receipts

State: fixed

- **Found by:** a model, as the tester of the board, and as the tester of the operator's tools.
- **How it showed:** with no fault, each replica stopped the worker that a notice had added. 16 of 40 ballots were then on no replica, `/health` was 200, and no result came.
- **Cause:** until its bundle was full, an entry lay only at its lane's worker, which could be an added one in every replica.
- **Fix:** an ack leaves only once a second worker of the replica, one of the definition's, has synced the batch too (`SiblingCopy`). A sibling that does not answer is passed over, and fetches what it missed. Every worker also keeps all batches of the open bundle, and is not healthy without them (`OpenBundle`).
- **Test:** `WorkerLossTest.everyAddedWorkerGoesJustAfterItsLastReceipt`, which blocks all fetching until the workers are off, and `aWipedReplicaWhoseAddedWorkerIsOffIsHealthyOnlyWithEveryBallot`, for the suspicion that wiping in turn loses the newest ballots. Both failed with "it never came to be that replica 1 serves /entries/0/...". The whole-replica simulator now adds workers and gives them back. The tester of the board's script passes.
- **Cost:** a replica with one worker pays nothing. In one with several, each batch is sent and synced twice. Not measured.
- **Tried and failed:** keeping the open bundle everywhere is not enough alone: it takes a second, so workers that go under load would still take the newest ballots with them.
