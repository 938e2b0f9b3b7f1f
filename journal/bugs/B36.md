# B36: One liar's beats or trickle stop the count, commands and SIGTERM

State: fixed

- **Found by:** models, as the reviews of the network, the count, casting and the board, each alone; the trickle by the design review.
- **How it showed:** one node answered every request with beats and nothing else. No authority opened, `/health` said ok, and `status`, `restore` and SIGTERM hung. A trickle held readers of the record and fetchers of batches.
- **Cause:** a beat restarted the time-out of every request, and 4 KiB restarted that of a patient one. Callers joined answers on the promise that the time-out was absolute. A web source limited each read, and not the whole. The shutdown hook waited without a limit.
- **Fix:** the time-out is absolute. Only a beat that the sender listens to restarts it, in Java and in the page, and only a member's errand listens. `untilStalled` now adds an earlier failure, and never prolongs. `Directory` holds an answer no longer than its time-out. `PacedStream` gives a web server 2 min for each MiB, as a node has, and a long file is first asked of each node at 10 s for each MiB. SIGTERM waits 10 s for an orderly stop. `Futures.awaitAll` waits for a set of answers until one deadline, and cancels the rest.
- **Test:** `EndlessBeatsTest` (no opening in 90 s, with either liar), `BadLinkTest.beatsDoNotProlongARequestWhoseSenderExpectsNone`, `LyingServerTest.aTrickleDoesNotProlongAWatchedRequest` (both still waiting), `NodeProcessTest.sigtermEndsANodeThatCannotClose` ("it still runs"). `SourcesTest.aNodeThatTricklesALongFileIsPassedOverWhileAnotherIsQuick` timed out. `SourcesTest.aHostThatTricklesIsGivenUpAndLeft` and `endless-beats.test.ts` were not run on the old code. The first reproduction passes on real processes, with a lying replica and with a lying authority. `workloads/greedy-liars.json` (3 of 7 authorities and 3 of 10 replicas lie, heaps of 384 MiB, three starved cores) held every promise, with 1,170 ballots. Beside a lying authority and a lying replica, `status`, `extend`, `audit`, `mirror` and `restore` each ended in 18 s or less, with beats and with large answers. `ModuleRulesTest` refuses a wait with no limit.
- **Cost:** not measured. A web server that gives under 70 kbit/s is now given up.
- **Later:** the independent check's scenario `greedy-liars` found that a trickling replica held `mirror --saved` past the check's 2 minutes: its tail had 4 minutes, twice. Each read of a tail now has 30 s, after which entries are asked for one at a time. `RestoreLossTest.aReplicaThatTricklesItsTailIsNotWaitedForLong` failed with "480 s". The scenario was not run again after that. In that run, on five shared cores, members got receipts under each lie, the tally appeared, and `status`, `audit`, `extend` and `restore` exited with 0. Two earlier runs, on three shared cores, failed under large answers: members came faster than they were served. After the first of them the wait for every member's answer went from 1 minute to the promised 2. The second failed all the same.
