# B255: A counter misses a board that has gone back while its workers await unordered ballots

State: fixed

- **Found by:** a model, in reading the fix of B174.
- **How it showed:** In a test only: the counter stayed healthy beside a board with a shorter log.
- **Cause:** It compared only workers that were ready. One that awaits unordered ballots takes and serves ballots, but is not ready.
- **Fix:** It compares every worker that serves.
- **Test:** `GoneBackTest.workersThatServeWhileTheyAwaitUnorderedBallotsAreComparedToo` failed with "never happened: a complaint". It was not shown on real nodes.
- **Cost:** None.
