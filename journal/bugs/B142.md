# B142: A paused counter notes no gap, so the close beats a signed extension

State: fixed

- **Found by:** a model, as the second tester of the fixes to closing
- **How it showed:** The board and two counters were frozen over the deadline, while two other authorities signed a later time. The
  log closed 0.7 s after the thaw.
- **Cause:** A counter waited for the others only if it had noticed an outage, by a request that failed. One that stood still made none.
- **Fix:** The wait before the close no longer rests on noticing anything. Once a quorum is past the grace, a counter always asks
  the others afresh, and gives silent ones 30 s. The opening still waits only after a gap, and 10 s without a look at the board are now one.
- **Test:** `LaterDeadlinesTest.thoughItHasSeenNoOutageItHearsTheOtherCountersOnceTheCloseIsDue`, in which it was willing at once
  before, and `CounterWitnessesTest.aCounterThatWasPausedHasHadAGap`, which waited 0 s. The tester's script now exits with 0.
- **Cost:** Every close at the deadline comes 30 s later while any counter is down. No ballot is taken meanwhile. `status` allows
  for that, and the alert waits a minute. The first form of this fix caused [B185](B185.md) and [B186](B186.md).
