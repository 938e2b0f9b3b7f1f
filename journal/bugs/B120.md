# B120: A starting replica never asks a worker whose notice it learns later

State: fixed

- **Found by:** a model, as the tester of the fixes to closing
- **How it showed:** Every older machine went back to a snapshot, and an added worker ran on with the latest head. Three replicas went on without asking it, and forked the log.
- **Cause:** `WitnessPoll` listed the address book once, at the start.
- **Fix:** It lists the book again after each answer and twice a second, until the replica is under way. An answer that names unknown notices does not end the wait. A worker that no answering node knows of by then is, like one that is down, out of reach.
- **Test:** `WitnessTest.aWorkerThatWasAddedSinceTheFoldersWereMadeIsAskedToo` timed out, as no replica named that witness. In the first reproduction all four now stay `joining`.
- **Cost:** None known. Not measured.
