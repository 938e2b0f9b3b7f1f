# B160: A made-up code makes the terminal advise deleting her ballot

State: fixed

- **Found by:** a model, as a lead from an earlier test of the terminal
- **How it showed:** With her roll index and another secret, `quorate vote` said that her saved ballot was damaged or another code's, and to delete it.
- **Cause:** The terminal has no roll, so a wrong code and a damaged file look alike to it.
- **Fix:** It looks her up. If she has not voted and the saved bytes name her, it posts them, as the page does without a code. If the board takes them, it says that the code has voted. Only bytes that the board refuses are called damaged.
- **Test:** `TerminalTest.aMadeUpCodeWithHerIndexDoesNotCallHerBallotDamaged`, which got the advice.
- **Cost:** Replicas see a damaged ballot, which may never have been posted.
