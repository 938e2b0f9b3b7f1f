# B2202: After the close, a member who has voted is told only that voting has closed

State: fixed

- **Found by:** `BoothTest.theCloseIsProvenPastSilentSealersAndHerBallotIsStillFound`, on its first run with the new door. No release had it.
- **Cause:** After the close a hello looked her up, and an open did not. The new member may begin with an open.
- **Fix:** An open that comes after the close is looked up too.
- **Test:** That one, unchanged.
