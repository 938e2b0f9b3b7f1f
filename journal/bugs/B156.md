# B156: An outage uses up the wait for witnesses before the opening

State: fixed

- **Found by:** a model, in a review of the fix of B14
- **How it showed:** A counter began to wait for a silent witness, and lost the board for an hour, in which it asked nobody. It then
  opened with no more than the last call of one second.
- **Cause:** The 30 s ran from the first question, whether or not any was open.
- **Fix:** It adds up the time between its questions, and at most the 10 s for which one stays open. It still never begins again.
- **Test:** `CounterWitnessesTest.anHourInWhichItAskedNobodyIsNotTakenForTheirSilence`, which waited 0 s of the 20 that were left.
- **Cost:** None.
