# B767: A worker whose disk is full cannot free its old batches

State: fixed

- **Found by:** a model, as what the fix of [B514](B514.md) left.
- **How it showed:** A worker's own batches filled its disk. It exited with 74 at each start, though it would have deleted over half of its data once it ran.
- **Cause:** A segment goes only after the worker has caught up, and catching up takes room.
- **Fix:** A worker keeps a file `reserve` as large as its segments, up to 32 MiB, and each start deletes it first. So a start has beforehand the room that it will free. A disk that is too small for the record still has to grow.
- **Test:** `DeadWorkerTest.aStartingWorkerFreesAsMuchAsItsBatchesTakeBeforeItNeedsRoom`.
- **Cost:** Up to 32 MiB for each worker, written once in a run, at 1 MiB a second.
