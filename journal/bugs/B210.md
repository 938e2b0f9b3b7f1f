# B210: `status` fails in a normal close if a counter is silent only to the others

State: fixed

- **Found by:** a model, as the tester of earlier fixes
- **How it showed:** One authority was cut off from the other nodes, but answered `status`. The close came 30 s late, as it should, and `status` exited with 1 from 15 s on and blamed the clocks.
- **Cause:** The fix of B186 guessed whom the counters wait for from who was silent to `status`.
- **Fix:** It always allows 45 s.
- **Test:** `StatusProbeTest.aCloseThatIsOverdueIsAProblemThoughEveryNodeIsUp` now asks for no problem at 40 s, which failed before, and for one at 50 s in place of 20 s.
  The first reproduction exits with 0 at 64f9aa96. An earlier rerun, on two busy cores, could not set up before the deadline.
- **Cost:** A close that is stuck shows 30 s later while all counters answer.
