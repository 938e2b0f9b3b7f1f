# B730: A ranking that is copied from a ballot paper counts as another

State: fixed

- **Found by:** a model, trying paper ballots as a new user before release.
- **How it showed:** The ranks 3, 1, 2, copied from the boxes, put the third option first. Nothing was refused.
- **Cause:** The sheet of counts read a ranking as `vote --answers` does, with the first choice first. Both forms are valid rankings.
- **Fix:** The sheet takes the boxes as they stand, as it does for scores.
- **Test:** `PaperCountTest.aRankingIsCopiedAsItsBoxesStand`, which failed before.
- **Cost:** None. No stored bytes changed.
