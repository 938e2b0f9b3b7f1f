# B8: With the sequencers' disks lost, intact workers cannot be restored from

State: fixed

- **Found by:** a model, as the first check of the promises
- **How it showed:** `mirror --saved` got 503 for every tile, though the workers had every entry and the head.
- **Cause:** A worker built its tree only from its sequencer's feed, and did not save which batch holds which position.
- **Fix:** A worker keeps each position's leaf hash and batch in the file `order`, synced before the head. If its sequencer shows no more for a second while it is short of its saved head, it builds a second index from that file, checks the root, and serves the saved tiles from it. Nothing else uses that index, so the worker's guards against a board that has gone back stay as they were. Older folders get the file at their first start, and the scrub mends it.
- **Test:** `SavedLogTest.theWorkersOfOneReplicaServeEveryBallotThatTheyGaveAReceiptFor` got only 503 for 90 s. The first reproduction, `restore-workers` on ext4 images, was rerun at 6eb22cc7. Both restores went through, and its judge found no fault with any of 12,000 receipts. It still exited with 1, since its members ran out on a starved machine.
- **Cost:** 70 bytes for each entry on every worker, and one more sync before each saved head, which a receipt waits for. Its time was not measured.
