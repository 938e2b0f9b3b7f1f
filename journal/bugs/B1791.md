# B1791: A second export keeps a spare that the log has given to another, and a revoked code votes

State: fixed

- **Found by:** a model, as a tester of the fix of [B1707](B1707.md), before its release.
- **How it showed:** The registrar named a member in `--replaced` while the authorities were down, and exported again once they were back. Their entries had given that spare to another member. The restore dropped her replacement, and her revoked code voted.
- **Cause:** The first export had begun her change, and the second kept whatever was begun.
- **Fix:** An export gives up such a change if the log has its spare, and chooses another. It does so whether or not she is named again. A second tester showed that an export with no names did not read the copy, so it now does while such a change is pending.
- **Test:** `RecalledChangesTest.aSecondExportGivesUpASpareThatTheLogGaveToAnother`, and `RestoredRollTest.anExportGivesUpASpareThatANewerCopyHasGivenToAnother`. Both failed before.
- **Cost:** None.

After 0.6.0, [a journal at the authorities](../the-register-as-a-cache.md#tests) replaced the backup that got each change, and the export. That page says where their tests went.
