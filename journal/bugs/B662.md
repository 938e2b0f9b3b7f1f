# B662: A stretch that only a damaged replica has can stop the board

State: fixed

- **Found by:** a model, as a reviewer, in 1 of 2,507 new seeds
- **How it showed:** Of four replicas, 4 is dead. Only 2 commits round 22, which ends a stretch. Its disk is then damaged, so that it keeps the stretch and loses the commit. After 119 simulated seconds the board had not gone on.
- **Cause:** A starting replica cast no vote until it had the commits that a quorum reported. An honest peer cannot always prove its commit, and one claim proves no stretch. So replica 3 waited for a finalization that only its own votes could make.
- **Fix:** Voting and serving have separate conditions. A replica votes once it holds a notarized chain as far as those commits, which the commit's other voters can show it. It still serves no head until it has committed them. So no vote waits for a finalization that nobody has, however that was lost.
- **Test:** `UnprovenCommitTest` builds the case for 4, 7 and 10 replicas, and failed with "the board has stopped". It also checks that a replica which votes serves nothing before that commit.
- **Tried and failed:** On paper, two plans. Counting such a peer towards readiness: its commit may have a certified head, and the replica would serve an older one. Sending old finalize votes again: a voter may be the dead replica, or have nullified that round on a disk that is lost.
