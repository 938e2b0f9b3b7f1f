# B405: `status` says that nobody has opened, on the word of a replica that missed the close

State: fixed

- **Found by:** a model, as the tester of the fix of [B334](B334.md), which brought it in.
- **How it showed:** After the count the only replica that was up had missed the close. `status` said "Closed: 0 of 3 authorities have opened" and that the count lacks authorities. With the board off, its JSON had the first deadline.
- **Cause:** It took the close from the authorities, and the openings from replicas that knew of no close. A closed counter's deadline was dropped.
- **Fix:** A replica that lacks a close which is known gives no figures. With no figures, it says nothing of the count. A closed counter tells both.
- **Test:** `StatusProbeTest.aReplicaThatMissedTheCloseSaysNothingOfTheOpenings` and `KnownLogTest.closedCountersStillTellTheDeadline` failed before. The first reproduction now exits with 0.
- **Cost:** None.
