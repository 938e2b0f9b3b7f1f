# B118: An outage that leaves any replica up is no gap, so the close beats a signed extension

State: fixed

- **Found by:** a model, as the tester of the fixes to closing
- **How it showed:** The board had no quorum over the deadline, but some replicas ran. When it returned, the counters closed
  within a second, without waiting for the signers.
- **Cause:** A counter noted a gap only when no replica served a head, and one that is cut off still serves its last.
- **Fix:** While its head stands still, a counter already asked every replica's status every 2 s, to notice a board that has gone
  back. Too few ready answers, and then too few to a poll of their clocks, are now a gap. That also makes it wait for its
  witnesses before it opens. The wait before the close no longer rests on gaps: see [B142](B142.md) and [B143](B143.md).
- **Test:** One in which it signed the close before. `LaterDeadlinesTest.thoughItHasSeenNoOutageItHearsTheOtherCountersOnceTheCloseIsDue` and the case "no quorum" of `WitnessesTest` have replaced it.
  The tester's script now exits with 0.
- **Cost:** After any time with no quorum, a node that stays down delays the close or the opening by 30 s.
