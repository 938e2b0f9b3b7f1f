# B55: Switching off added workers loses ballots that have receipts

State: fixed

- **Found by:** a model, as the tester of the board, and as the tester of the operator's tools.
- **How it showed:** with no fault, each replica stopped the worker that a notice had added. 16 of 40 ballots were then on no replica, `/health` was 200, and no result came.
- **Cause:** until its bundle was full, an entry lay only at its lane's worker, which could be an added one in every replica.
- **Fix:** an ack leaves only once a second worker of the replica, one of the definition's, has synced the batch too (`SiblingCopy`). A sibling that does not answer is passed over, and fetches what it missed. Every worker also keeps all batches of the open bundle, and is not healthy without them (`OpenBundle`).
- **Test:** `WorkerLossTest.everyAddedWorkerGoesJustAfterItsLastReceipt`, which blocks all fetching until the workers are off, and `aWipedReplicaWhoseAddedWorkerIsOffIsHealthyOnlyWithEveryBallot`, for the suspicion that wiping in turn loses the newest ballots. Both failed with "it never came to be that replica 1 serves /entries/0/...". The whole-replica simulator now adds workers and gives them back. The scripts of both testers pass.
- **Cost:** a replica with one worker makes no copies. In one with several, each batch is sent and synced twice. The figures are for this fix and those made with it, from `scripts/measure-board 2 500 8 healthy healthy healthy worker` on 32 cores of an AMD EPYC, as medians of three runs before and after.
  With all well, in the third phase, the whole board's CPU went from 7.2 to 8.4 ms a ballot (runs of 7.0 to 10.8, and 7.9 to 8.7), and the median wait from 37 to 36 ms.
  When one worker of each replica falls silent, acks wait a second for it. Over the next 8 s the 90th percentile went from 54 to 698 ms, and the 99th from 414 to 1,259 ms. Without the first 2 s, the 99th went from 57 to 322 ms.
- **Tried and failed:** keeping the open bundle everywhere is not enough alone: it takes a second, so workers that go under load would still take the newest ballots with them.
