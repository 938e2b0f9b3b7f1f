# B283: Authorities say `cut_off` while members vote

State: fixed

- **Found by:** a model, as the fourth tester of what the commands report
- **How it showed:** The workers of two of four replicas could not dial the others, and all sequencers were in touch. Every member got her receipt, and every authority answered `/health` with 503.
- **Cause:** The fix of B228 took a worker's `cut_off` to mean that its replica does not vote.
- **Fix:** Replicas that say `cut_off` count while f + 1 say that they are ready, since one of those is honest and hears a quorum. In B228 none was ready.
- **Test:** `CutOffTest.workersThatAreCutOffCountWhileMoreThanMayLieAreReady` failed with "never happened: health". In the first reproduction all authorities now answer 200, but `status` still exits with 1, which is B285.
- **Cost:** If at most f replicas have a ready worker, authorities say `cut_off`, even if those could still take ballots. That case was not run.
