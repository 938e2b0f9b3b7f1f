# B2541: Posts go to a dead replica's untried workers

State: fixed

- **Found by:** a run of the board at 30,000 ballots a second, with 18 workers a replica. When a site was cut off, the p99 of the next three seconds was 1,760, 1,169 and 1,314 ms.
- **How it showed:** In the simulated board, a sealer's near replica falls silent. With one worker its posts take 440 ms at most. With two or more, 52 of 480 took longer, and up to 1,279 ms.
- **Cause:** The link moved to a sibling that had never been pinged, which counted as well. With no round trip to go by, its silence showed only at the ping's time-out of 1.5 s. Then came the next sibling.
- **Fix:** A link that has been measured is well only if its worker has answered a ping. Meanwhile posts go to other replicas. The longest wait is then 410 ms.
- **Test:** `NearestReplicaTest.aSilentReplicaIsLeftAtOnceHoweverManyWorkersItHas` failed. That run has not been repeated.
