# B333: `status` denies the openings of a finished count

State: fixed

- **Found by:** a model, as the tester of the fix of [B282](B282.md)
- **How it showed:** Two replicas answered, and one had been cut off between the close and the openings. The audit passed, and `status` said that nobody had opened and exited with 1.
- **Cause:** It left out only replicas that had missed the close, and took the openings that f + 1 replicas report.
- **Fix:** Where a closed board has no quorum and its replicas differ, it asks for their certified heads, and leaves out those that fall short of one.
- **Test:** `StatusProbeTest.aCertifiedHeadOutweighsAReplicaThatMissedTheOpenings` got no openings before. The tester's script now exits with 0.
- **Cost:** One more question to each worker, in that case only.
