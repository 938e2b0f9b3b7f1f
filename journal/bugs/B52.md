# B52: Replicas burn each other's quota, a hung shard costs 10 s a round, and a forked replica says "catching up"

State: fixed

- **Found by:** models, as the review of the board and the first check of the promises.
- **How it showed:** after a split that spanned the deadline, honest replicas refused each other 289,000 times in 30 s. A counter waited 10 s for a hung shard, again and again. A replica on the other side of a fork said that it was catching up.
- **Cause:** a batch that was refused as late was charged at each retry. A shard that had failed was given real work again after 10 s, and its seven other places meanwhile.
- **Fix:** the quota is charged after the screening. A shard that has failed is given only the range that it failed, with nothing waiting for it, until it counts that. A worker that serves no current head compares its saved one with the others' every 5 s, and on proof of a fork its health is `halted` and says so.
- **Test:** `LyingOriginTest.aBatchThatIsRefusedForNowCostsNoQuotaHoweverOftenItComes`, which failed when the charge was put first again, and `HungShardTest` (it was given a second range). Neither had a script. `WitnessTest.aReplicaOnTheOtherSideOfAForkSaysSo` never named the fork before, whether the others' log was shorter or longer.
- **Cost:** not measured.
