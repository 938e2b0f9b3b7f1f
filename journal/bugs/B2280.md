# B2280: One replica that trickles its answers prolongs a worker's outage

State: fixed

- **Found by:** a model, testing the cost of [B1782](B1782.md)'s fix.
- **How it showed:** Replica 1 returns and lacks some ballots. The honest workers that hold them are down for 160 s, and replica 2 trickles. In the simulator, replica 1 was healthy 48 s after they were back, or 267 s if it lacked a whole bundle.
- **Cause:** A search asks one holder at a time. Its patience grows with the time that searches take, which the trickler sets. So the honest holders waited for their turn behind it.
- **Fix:** A search that has lasted 5 s is raced by brief ones, which leave out the replicas that have been slow (`SearchRace`, `SlowHolders`). Both cases now take 0.9 s. The brief searches stop once more than f replicas are slow, since the worker's own link is then thin.
- **Not chosen:** A cap on the patience brings B1782 back for some link. Growing it only when f + 1 holders are slow never fetches from a lone survivor on a slow link.
- **Test:** `WholeBoardTest.aTricklerDoesNotProlongAnOutage`.
