# B1331: Silence and her own clock hid a ballot that she could still cast

State: fixed

- **Found by:** a model, as a tester, by reading.
- **How it showed:** Her clock was past the grace period and the board's was not. After one check that no node answered, her questions gave way to "The election's servers do not answer". An extension that she had not heard of would do the same.
- **Cause:** `BallotForm.heldView` acted on a guess. Since [B980](B980.md) that guess waits for the end of the grace period, but by her clock.
- **Fix:** The guess is a notice above her questions, and hides nothing.
- **Test:** `tabs.test.ts`, "silence and a fast clock do not hide a ballot that can still be cast".
- **Cost:** With the nodes off and no copy of the record on the site, an open ballot stays on the screen, under that notice.
