# B14: A counter takes a second of silence for "no other log"

State: fixed as far as any rule can; the rest is a limit

- **Found by:** a model, as the first check of the promises, and the journal
- **How it showed:** After a board went back, counters opened a second log while those that remembered the first were cut off. One
  of them had opened the first, and lost its data folder. When all had halted they went on serving two results as `final`.
- **Cause:** Before it opened, a counter gave the others one second, even if it had just lost its memory. It kept its opening only
  in its data folder. `/result` ignored a halt.
- **Fix:** A counter that has restarted, paused, first met a log that had begun, or lost the board waits 30 s for each counter and
  worker that it has not heard since. It also keeps its opening beside its key file, without which it cannot open at all. With 4 of
  7, two tallies need one authority in both, so a lost or old data folder is no longer enough. A halted counter serves no result.
- **What is left:** A quorum of replicas goes back, every node that remembers is out of reach for 30 s, and an authority that opened
  the first log lies, or comes back with its keys alone. With a threshold of half or less, no authority need be in both.
  A board that starts now waits for four authorities ([B7](B7.md)), so there is a second log to open only if none of those remembers the first. In the runs below, authority 4 has lost its machine, and 5 to 7 were away
  from the last ballot on, so the argument stands.
- **Why no fix is possible:** Take two runs. In the first, authorities 1 to 3 and f replicas crash for good, and authority 4 loses its
  machine and restores its key file. The others have had a power cut, and the log L closes. In the second, those same nodes had
  first logged one more ballot and counted it, with replicas that were then put back to snapshots of L; now they are cut off. Every
  node that can be reached has the same disk and gets the same messages in both runs, for as long as the cut lasts. In the first,
  four honest authorities and a quorum are up, so P10 and P14 demand that they open L with no operator's help (P45). So they open it in
  the second. A fix would break those promises: any wait without end, or any need of a fifth authority's word.
- **Test:** `WitnessesTest.afterAGapItWaitsForAWitnessThatIsSilentAndThenSlow`, which opened before.
  `onALostFolderItOpensNoSecondLogThoughEveryWitnessStaysSilent` was an expected failure, and passes.
  `CounterRestartTest.onceItHasHaltedForAForkItServesNoResult` got 200. `CounterTest.havingOpenedOneHeadItOpensNoOther` reaches the
  last guard. The rest is the expected failure `WitnessesTest.onANewMachineItOpensNoSecondLogThoughEveryWitnessStaysSilent`.
  The first reproduction, the rig's `second-tally`, was rerun, and gets no second result: authority 4 stops with "this authority
  has opened another head". The scenario waits for that result, and so ends there, after 60 s.
- **Cost:** Such a counter opens up to 30 s later if a node is down that it has not heard since. The copy needs a folder beside the
  key file that the node may write in. One election cannot be rehearsed twice with the same key files.
- **Tried and failed:** On paper: having other nodes store an opening before it leaves. Those that come back were down then, and
  to wait for them would break P14. Having a counter with keys alone wait for its operator: in the first run above that is the fourth authority, so it would
  break P45. The argument uses nothing of the formats, so no new one would help. Once the cut ends, counters prove the fork and halt, even with no board ([B211](B211.md)).
