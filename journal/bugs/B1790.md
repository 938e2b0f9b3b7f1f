# B1790: After a migration, a newcomer who gets her id is mailed her first code

State: fixed

- **Found by:** a model, as a tester of the fixes of [B1545](B1545.md) and [B1546](B1546.md), which caused the first two cases.
- **How it showed:** Release 7191dd6e had missed a member, and she was added again ([B900](B900.md)).
  - Her second code was revoked, and her id went to a newcomer. Her first code's row took his name and address, and the code was mailed to him.
  - A new name under her id undid a correction of her first code's address.
  - If her second code had got a new id and was then revoked, no command named her first code, which could vote.
- **Cause:** The pair was known by the spelling of its ids at the migration, and a correction copied the whole row.
- **Fix:** The journal keeps the pair under its present ids, and ends it when either id goes to someone else. A correction carries only what it changes.
- **Test:** `SecondCodesTest.aNewcomerWhoGetsHerIdGetsNothingOfHerFirstCode`, `aNewNameUndoesNoCorrectionOfHerFirstCode` and `bothIdsOfARenamedSecondLeadToHerFirstCode`. All three failed before.
- **Cost:** None.
