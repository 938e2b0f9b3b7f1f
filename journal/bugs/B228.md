# B228: Authorities are healthy while the replicas answer and have no quorum

State: fixed

- **Found by:** the independent check, in `outages-1`
- **How it showed:** With the calls of two of four replicas lost, no member could vote and every replica said `cut_off`, but all seven authorities answered `/health` with 200.
- **Cause:** An authority counted any answer of a replica's `/health` towards the quorum that it needs.
- **Fix:** It leaves out those that say `joining`, `cut_off` or `halted`, and tries their other workers. Sequencers still count them, or those that were cut off would wait for each other.
- **Test:** `CutOffTest.itIsNotReadyWhileTheReplicasAnswerAndHaveNoQuorum` failed with "never happened: a complaint". `outages-2` passes with the fix. `outages-1` then found [B265](B265.md).
- **Cost:** Authorities now say `cut_off` while the board waits for a late start or a restore, as they already did while it was down.
