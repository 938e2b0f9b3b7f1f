# B82: With one worker of each replica down, ballots cannot be read

State: fixed

- **Found by:** a model, as the tester of the board, and as the tester of the operator's tools.
- **How it showed:** with worker 2 of each replica killed, 25 of 560 ballots could not be read, and no result came. With workers 2, 1, 2 and 1 killed it was a whole bundle.
- **Cause:** each replica had one copy of each batch and of each bundle, so some choice of one worker in each hid it.
- **Fix:** batches are at two workers from the ack on, as in B55. Of the replicas with several workers in the definition, f + 1 keep each full bundle at two, taking turns (`BundleOwners`). An older folder fetches its extra copies by itself: four replicas of two workers, on folders of 0.4.0, went from 8 bundle files to 12 before they were healthy. Added workers still keep no bundles, so a replica with one worker in the definition has one copy. With that worker down in every replica, added ones answer 503 for full bundles until one is back. That is a wait, and no wrong answer or loss: it takes every disk that the record is promised to be on.
- **Test:** `WorkerLossTest.theSameWorkerOfEachReplicaGoesJustAfterItsLastReceipt` and `anyOneWorkerOfEachReplicaHidesNothingOfAClosedLog`, which failed with "it never came to be that replica 1 serves /entries/0/...". `BundleOwnersTest` checks the rule, and the simulator finds the old one when it is planted. The scripts of both testers pass: with the same worker down in each, with different ones, and killed under load.
- **Cost:** by the rule, a replica with several workers stores 1 + (f + 1) / m times the ballots, and twice at most, where m replicas have several: 1.4 times if all of ten do. B55 has the cost of the batches' copies.
