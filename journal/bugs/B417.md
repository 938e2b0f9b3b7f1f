# B417: A member whose addition is held back is said to stand as before

State: fixed

- **Found by:** a model, as the tester of the fixes of [B410](B410.md) and [B411](B411.md), which brought it in.
- **How it showed:** Her lost revocation was posted again, her lost addition was in doubt, and she had no live code.
- **Cause:** The sentence went by the changes that were posted, and not by all of hers.
- **Fix:** It says that her new code was not posted.
- **Test:** `LostChangesTest.oneWhoseAdditionIsHeldBackIsNotSaidToStandAsBefore` failed before.
- **Cost:** None.
- **Since:** The fix of [B500](B500.md) has replaced this one and its tests.
