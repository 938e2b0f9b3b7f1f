# B2043: A late member breaks the page of codes

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** After letters were made and a late member was approved, page 5 failed until a restart, so nobody could be reminded.
- **Cause:** An addition revokes the index -1, which means none. That reached a `BitSet`.
- **Fix:** `CorrectedAddresses.Changes` holds only real indexes.
- **Test:** `DeskStepsTest.aLateMemberLeavesTheLettersOnOffer`, `DeskModelTest`.
- **Cost:** None.
