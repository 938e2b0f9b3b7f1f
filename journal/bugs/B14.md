# B14: A counter takes a second of silence for "no other log"

State: partly fixed

- **Found by:** a model, as the first check of the promises, and the journal
- **How it showed:** After a board went back, counters opened a second log while those that remembered the first were cut off.
  When all had halted they went on serving two results as `final`.
- **Cause:** Before it opened, a counter gave the others one second, even if it had just lost its memory. `/result` ignored a
  halt.
- **Fix:** A counter that has restarted, first met a log that had begun, or failed to read the board waits for each counter and
  worker that it has not heard since. It has one deadline of 30 s, and does not block on it. A halted counter serves no result.
  What is left: a quorum of replicas goes back, and every node that remembers stays out of reach for 30 s.
- **Test:** `WitnessesTest.afterAGapItWaitsForAWitnessThatIsSilentAndThenSlow`, which opened before, and
  `CounterRestartTest.onceItHasHaltedForAForkItServesNoResult`, which got 200. The rest is the expected failure
  `WitnessesTest.onALostFolderItOpensNoSecondLogThoughEveryWitnessStaysSilent`. The first reproduction, a scenario of a patched
  rig, was not rerun: its partition can last longer than any wait. `CounterTest.havingOpenedOneHeadItOpensNoOther` used to halt
  for a fork before it reached its guard, and now shows that it has counted the second log and seen no fork.
- **Cost:** Such a counter opens up to 30 s later if a node is down that it has not heard since. One that has followed the board
  throughout waits for nobody.
- **Tried and failed:** On paper only: waiting without end, or for the operator. What is left looks exactly like three crashed
  authorities, one lost disk and a power cut, after which a tally is due.
