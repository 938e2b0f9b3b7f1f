# B119: Clocks of f + 1 replicas that step back reopen the voting

State: fixed

- **Found by:** a model, as the tester of the fixes to closing
- **How it showed:** After the grace, two of four clocks stepped back, and new ballots got receipts. Release 0.4.0 refused them.
- **Cause:** The first fix of B86 let f + 1 denials overturn a passed deadline, and f of them may be liars'.
- **Fix:** Only a quorum's denial overturns it, as only a quorum's word establishes it.
- **Test:** `ClocksSetRightTest.fewerThanAQuorumOfClocksThatStepBackReopenNothing` failed with `replica 1 reopened`. The first reproduction now exits with 0, and so does that of B86.
- **Cost:** After a jump, voting goes on only once a quorum's clocks are right again.
