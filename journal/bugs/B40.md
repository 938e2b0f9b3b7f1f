# B40: One liar starves voters by repeating one batch

State: fixed

- **Found by:** a model, as the review of the board.
- **How it showed:** a liar had one stored batch verified again and again, and no voter got a receipt in 45 s.
- **Cause:** peers' batches always went before voters' ballots, and a batch that was stored cost no quota.
- **Fix:** voters and peers take turns at the verifier, and so do the peers among themselves. Every request that passes the screen is charged. One that is refused for now, as at the deadline, no longer is.
- **Test:** `LyingOriginTest.askingAgainAndAgainForOneBatchToBeVerifiedUsesUpTheQuota`, which failed with "it was verified 348 times". The first reproduction passes. The turns have no test of their own.
- **Cost:** not measured.
