# B1125: The limit of 1,024 bits is applied to all sections together

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** Seventeen regions that each rank seven candidates were refused, though no ballot has over 63 bits.
- **Cause:** The election file's reader built one ballot's layout of all questions, only to learn whether they are plain. The protocol, the page and the second verifier already go by each section's ballot.
- **Fix:** It uses `BallotLayout.ofElection`.
- **Test:** `DeskDraftTest.theLimitOfBitsIsEachBallots`.
- **Cost:** None.
