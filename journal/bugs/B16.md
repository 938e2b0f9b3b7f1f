# B16: An extension puts healthy authorities on standby

State: fixed

- **Found by:** a model, as the first check of the promises
- **How it showed:** 354 of 622 ballots had a standby slot just after an extension, with no authority touched.
- **Cause:** A server refused its peers' frames outside its own hours, and each learns of an extension at its own moment.
- **Fix:** Only the sealer keeps the hours. Frames are refused only once the close is certified.
- **Test:** `LineTest.aServerGivesItsPeersMasksWhateverItsOwnHours`. The first reproduction was not rerun.
- **Cost:** One lying sealer can now let a member vote before the opening, as it could already let her start in the grace period. The threat model says so.
