# B416: A lost addition is posted again though a later revocation can no longer be made

State: fixed

- **Found by:** a model, as the tester of the fixes of [B410](B410.md) and [B411](B411.md).
- **How it showed:** A member was added under a new id, and her old one was then revoked. A restore lost both, her old code voted, and the help desk made the new one live.
- **Cause:** Only additions after that revocation were in doubt.
- **Fix:** Every lost addition is. One that the restored board still has cannot be held back: both codes are live until the revocation is posted again.
- **Test:** `LostChangesTest.soDoesOneBeforeIt` failed before.
- **Cost:** More additions need `--another-person`.
- **Since:** The fix of [B500](B500.md) has replaced this one and its tests.
