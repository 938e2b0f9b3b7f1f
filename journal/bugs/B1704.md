# B1704: With the backup out of reach, `lookup` and `waiting` fail, and the desk blames the board

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** The board had an amendment that the register had not recorded yet, as it has for the first of two registrars after each of the second's steps. With the backup's disk detached, `roll lookup` of anyone exited with 1. The desk said that the board was not answering.
- **Cause:** Each look at the board records what it shows, and no line is written while the backup cannot be compared ([B1551](B1551.md)).
- **Fix:** A turn that changes no code then records nothing. It names each member whose new code is not recorded, and the first turn with the backup records it. A file that lacks another copy's codes still asks for its backup, since its answers would be wrong.
- **Test:** `LatestBackupTest.whileItIsAwayLookupsGoOnThoughTheBoardHasNews` and `WithdrawnRequestTest.oneThatIsSignedAfterAllStopsNoLookupWhileTheBackupIsAway`.
- **Cost:** Until then `waiting` has those members in its notes, and not in its list.

After 0.6.0, [a journal at the authorities](../the-register-as-a-cache.md#tests) replaced the backup that got each change, and the export. That page says where their tests went.
