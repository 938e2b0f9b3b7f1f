# B282: `status` says that voting is open after the count

State: fixed

- **Found by:** a model, as the fourth tester of what the commands report
- **How it showed:** Two replicas answered, and one had missed the close. `status` said "Open until", with an old turnout, and exited with 1.
- **Cause:** It took the figures that f + 1 replicas reach, so the stale one's.
- **Fix:** If at most f say that voting has closed, it asks for the certified close. Given one, it leaves out those that missed it, and says that the figures are the others' own word.
- **Test:** `StatusProbeTest.aCertifiedCloseOutweighsAReplicaThatMissedIt` got `OPEN` before. The first reproduction now passes.
- **Cost:** One more question, in that case only.
