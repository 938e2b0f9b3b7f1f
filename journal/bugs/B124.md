# B124: With a saved receipt, `quorate vote` never finds a board that has moved

State: fixed

- **Found by:** a model, as the tester of the fixes to the page
- **How it showed:** It said that a healthy board did not answer, and never posted the saved ballot.
- **Cause:** It gave up after 8 s, before enough replicas had failed for it to ask an authority.
- **Fix:** It asks an authority for notices first.
- **Test:** `TerminalTest.aBoardThatHasMovedIsNotCalledSilentToOneWhoHoldsAReceipt`, which was told that the board does not answer. The first reproduction passes, in 3 s.
- **Cost:** A request to each authority, and up to 8 s if most are silent (B177).
