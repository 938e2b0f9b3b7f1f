# B143: With one counter gone, a board that stalls now and then never closes

State: fixed

- **Found by:** a model, as the second tester of the fixes to closing
- **How it showed:** One counter was gone, and the board lost its quorum for 11 s in every 26. There was no close for 165 s.
- **Cause:** The fix of B118 began the 30 s for silent counters again at each gap.
- **Fix:** Nothing begins the wait again. It goes on while the board has a quorum, and any other time counts as 10 s at most.
- **Test:** `LaterDeadlinesTest.aBoardThatComesAndGoesCannotPutTheCloseOff`, which never signed before.
  `itsWaitDoesNotEndWhileTheBoardHasNoQuorum` covers an outage. The tester's script now exits with 0,
  and closed 42 s after the grace.
- **Cost:** Signers who sign in a second outage, after the grace, get only what is left of the 30 s.
