# B418: An old list brings back a postal address that was dropped as outdated

State: fixed

- **Found by:** a model, as the tester of the fix of [B413](B413.md), which brought it in.
- **How it showed:** Her row of the first list put the old street back, and a later code was written for a letter to it.
- **Cause:** Any address differs from an empty one, so the list counted as a correction.
- **Fix:** Once her address has been dropped, only one that is typed, or that a letter had, settles the doubt.
- **Test:** `CorrectedAddressTest.anOldListDoesNotBringBackAnAddressThatWasDropped` failed before.
- **Cost:** None.
