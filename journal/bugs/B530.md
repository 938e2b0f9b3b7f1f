# B530: On a long link she leaves live replicas just before they answer

State: fixed

- **Found by:** a model, in the simulator's `sites-fail`
- **How it showed:** With round trips of 60 ms and three sites paused, the p99 from Cast was 6.7 s in the first 5 s, and the longest wait 15 s. No sealer was waiting for a mask.
- **Cause:** Her patience was 300 ms or four round trips. A replica that holds her post first speaks after three round trips, 100 ms and up to a tick, which is up to 330 ms. So she doubted live replicas. Each new place replaced the last, and her four quick tries were soon spent.
- **Fix:** Her patience is four round trips more than a first beat takes. On a link of under 38 ms nothing changes. The p99 became 1.65 s, and the longest wait 2.2 s.
- **Cost:** Each dead node that she tries costs her 390 ms on such a link, and not 300. For members who do not review, the p99 with three sites paused rose from 1.7 to 2.0 s.
- **Also:** Her look-ups at replicas are outside her pace, so ten minutes could cost more than the 73 tries that the manual gives: 74 in about half of the seeds. Her gaps are now cut by an eighth at most, and not a quarter. In `close-three-silent` the last member now learns of the close after 76 s, where it was 67.
- **Test:** `LingeringTest.threeSitesThatPauseAtThePeakCostHerOnlyTheTriesOfThoseSites` and `OrElseTest.tenMinutesWithNoQuorumOrFourDownCostFewConnections`.
