# B1602: In version 1 of paper voting the desk cannot cancel a letter

State: fixed

- **Found by:** a model, by reading, as part of [B1244](B1244.md).
- **How it showed:** `roll replace --cancel-letters` was refused, and the desk had no such box.
- **Cause:** That election's amendments have no flag for it ([B1047](B1047.md)).
- **Fix:** The register notes the cancellation with the change. `roll cancelled` lists every replacement as kept or cancelled, and `paper sort` stops at an envelope that passes through one which it was not told of. So the list can be neither forgotten nor stale. Posting a revocation and then an addition would need no list, but a crash or the close between them would leave her no code.
- **Test:** `CancelledLettersTest.aNewCodeCancelsLettersInAnEarlierElectionToo`, seen failing, and `EnvelopeOwnersTest.aCancellationOutsideTheLogVoidsHerEarlierLettersAlone`.
- **Cost:** One command and one option, which only such an election needs, and only if it has letters of this release. The list is not public, so observers at the count check that it was followed.
