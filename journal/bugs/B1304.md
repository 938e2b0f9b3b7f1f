# B1304: `roll export --revoked` misses her newer code, and her lost one goes to another member

State: fixed

- **Found by:** a model, as the tester of the fix of [B976](B976.md), before release.
- **How it showed:** A member had got a new code after the backup, and was then revoked. The list revoked her first code, and the second voted. In another run her lost new code was given to the next member who asked.
- **Cause:** The list went by the backup alone. And both copies of the file took the lowest free spare.
- **Fix:** The export follows her code through the copy of the record and its tail (`RecalledRevocations`). A file that has taken changes from the board, as this one then has, takes spares from the top.
- **A second tester** found that the manual's advice to name replaced members revoked their good codes, and that a member who was revoked and added again was passed over in silence. The option is now only for members who were taken off the roll, and refuses the second case.
- **Test:** `RestoredRollTest.aNamedMemberLosesHerCodeInTheCopyAndNobodyGetsHerLostOne`.
- **Cost:** With that option, the export reads the whole copy.
- **See also:** [B766](B766.md), [B1427](B1427.md) for a replacement, and [B1429](B1429.md) for other spares that a lost file gave out.
