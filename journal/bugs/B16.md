# B16: An extension puts healthy authorities on standby

State: fixed

- **Found by:** a model, as the first check of the promises
- **How it showed:** 354 of 622 ballots had a standby slot just after an extension, with no authority touched.
- **Cause:** A server refused its peers' frames outside its own hours, and each learns of an extension at its own moment.
- **Fix:** Frames are refused only once the close is certified, and before the opening until t peers have opened (B126).
- **Test:** `LineTest.aServerGivesItsPeersMasksUntilTheCloseIsCertified`. Its first form, which also tried a time before the opening, got 410. The first reproduction, `extension-standby` on real processes, passes: none of 1,137 ballots after the extension had a standby slot.
- **Cost:** One sealer whose clock is slow can seal after the grace period, but the board takes no such ballot.
