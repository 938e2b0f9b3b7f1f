# B68: One honest signer's next command undoes an agreed extension

State: fixed

- **Found by:** a model, as the tester of the count
- **How it showed:** Four signed a time while every node was down. One then signed a later time, or withdrew. The time never took
  effect, and with `--withdraw` the log closed at the old deadline.
- **Cause:** A counter posted only the own signature that its hold named, and counters never exchanged signatures.
- **Fix:** A counter posts all signatures that it holds on every time that its authority has signed, and serves them to the other
  counters, which ask every 10 s. After a restart or a loss of the board it signs no close until each other counter has answered,
  or has had 30 s.
- **Test:** `LaterDeadlinesTest.aSignatureThatItNoLongerStandsByStillReachesTheBoard` and
  `afterARestartItHearsTheOtherCountersBeforeItSignsTheClose`, which both failed before. `ExtendingTest` runs seeded mixes. The
  first reproduction now exits with 0, both with a later time and with `--withdraw`.
- **Cost:** After an outage, a close at the deadline comes 30 s later if any counter is down. No ballot is taken meanwhile.
