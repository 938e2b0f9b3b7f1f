# S4: A ready replica never learns that it is behind, and three more suspicions

State: fixed

- **Found by:** a model, as the tester of the board, by reading.
- **How it showed:** Two of the four were bugs.
  1. A replica that was cut off stayed behind for good, and the board had no quorum. Its live peers had been wiped, and had caught up by stretches alone.
  2. With ballots of 60 kB and the least heap, 384 MiB, a replica ended with `OutOfMemoryError` when many readers came at once.
  3. A worker whose sequencer is down does not outgrow its disk. Since B41 it takes 64 MiB of undecided batches from each other replica in one run, and time does not raise that. `operators.md` now says so.
  4. No board of 64 replicas can be defined: `election define` has refused more than 63 since before 0.4.0. Only the format and its readers admit 64.
- **Cause:** 1: only a certificate made a ready replica look for stretches, and such peers hold none. 2: a worker's threads were counted for bundles of 0.5 MB, and each holds its bundle two or three times.
- **Fix:** 1: it also looks while any peer's status claims a later commit. It still takes only what f + 1 agree on or have sealed. 2: each job gets an eighth of the heap, and as many threads or downloads as bundles of this election fit in that (`BundleRoom`).
- **Test:** 1: `ScenarioTest.aReadyReplicaLearnsThatItIsBehindFromPeersThatHoldNoFinalization` failed with "not certified within 30000 ms". 2: `LargestBallotsTest` runs the real command with that heap, and failed with that error. With 8 bundles and fewer readers it had passed. 3: `QuotaTest.noTimeLetsAReplicaLeaveMoreUndecidedBatchesButDecidingThemDoes`. 4: `ElectionFileTest`.
- **Cost:** 1: a liar can make a replica ask each peer for digests ten times a second. 2: with such ballots and that heap a worker reads one bundle at a time. With ballots of 2.2 kB only the least heap is touched, which then fetches 29 bundles at once and not 32. Not measured.
