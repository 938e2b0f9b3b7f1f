# B145: After a restart, f + 1 slow clocks reopen the voting

State: fixed

- **Found by:** a model, as the second tester of the fixes to closing
- **How it showed:** The board restarted after the grace, with two of four clocks an hour slow. New ballots got receipts.
- **Cause:** That a quorum had been past the grace was only in a worker's memory.
- **Fix:** A worker writes that down before it acts on it. Only a quorum's denial takes it back, as before a restart.
- **Test:** `ClocksSetRightTest.fewerThanAQuorumOfClocksThatStepBackReopenNothing` with a restart, which failed with
  `replica 1 reopened`. The tester's script now exits with 0.
- **Cost:** One empty file and one sync for each worker and deadline.
- **Tried and failed:** Writing it at the next tick. The test then restarted a worker between its first refusal and the write.
