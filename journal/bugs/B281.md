# B281: `status` exits with 0 for a finished count that nobody can read

State: fixed

- **Found by:** a model, as the fourth tester of what the commands report
- **How it showed:** With no quorum, a stale replica's head passed for the record. So did the head of one worker whose replica's other workers were off.
- **Cause:** The fix of B229 took any 200 for `/checkpoint`.
- **Fix:** All the workers that keep one replica's bundles must serve a certified head as large as the log.
- **Test:** `StatusProbeTest.aStaleOrUnsignedHeadIsNotTheRecord` and `aWorkerWithoutTheOthersThatKeepItsBundlesDoesNotServeTheRecord` found no problem before. Both first reproductions now pass.
- **Cost:** A record that could be pieced together only from parts of several replicas gives status 1. The bundles themselves are not read.
