# B406: The close is signed and never logged if the authorities have no worker in common

State: fixed

- **Found by:** a model, as the tester of the fix of [B214](B214.md).
- **How it showed:** Two of three authorities were up. One reached only each replica's first worker, and the other only its second. Both signed, and there was no close 81 s after the grace.
- **Cause:** Each worker holds the signatures that it was given, and showed a signer only those.
- **Fix:** A worker also shows those that its siblings hold at that moment. The signer then makes the entry, as before.
- **Test:** `DeadlineTest.aWorkerShowsTheSignaturesThatItsSiblingsStillHold` failed with "it shows both". The first reproduction now exits with 0.
- **Cost:** A request to each sibling for each signature that is posted, which waits a second for a silent one.
- **Tried and failed:** On paper: passing signatures on to siblings. A copy would outlive its author's signature on a later time.
