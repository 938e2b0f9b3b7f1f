# B312: With the workers' disks lost and the sequencers' intact, the manual's steps do not restore the board

State: fixed

- **Found by:** a model, as the tester of the operator's tools.
- **How it showed:** Every worker lost its disk, and a mirror held every ballot. The board gave five more receipts, the mirror could not follow, and `restore` refused its copy. Even with a current copy it refused, and advised an empty folder, which no peer could have filled.
- **Cause:** The mirror's part is [B302](B302.md). `restore` rightly refuses while a quorum of sequencers is ready, since the board can then give receipts. Neither it nor the manual said how to end that.
- **Fix:** The refusal and the manual give the steps: stop f + 1 sequencers, bring the copy up to date, and name those replicas in `--without`. A worker that lacks old ballots still takes new ones, as it is meant to.
- **Test:** No new test: the refusal is as before, and `RestoreTest` holds it. The first reproduction still exits with 1, since it expects no refusal. With the advised steps in place of its tail made by hand, all 26 entries were restored and the board went on.
- **Cost:** None.
