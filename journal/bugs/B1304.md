# B1304: `roll export --revoked` misses her newer code, and her lost one goes to another member

State: fixed

- **Found by:** a model, as the tester of the fix of [B976](B976.md), before release.
- **How it showed:** A member had got a new code after the backup, and was then revoked. The list revoked her first code, and the second voted. In another run her lost new code was given to the next member who asked.
- **Cause:** The list went by the backup alone. And both copies of the file took the lowest free spare.
- **Fix:** The export follows her code through the copy of the record and its tail (`RecalledChanges`). [B1429](B1429.md) has the choice of spares.
- **A second tester** named a member who had only got a new code, which the copy had, and that good code was revoked. The export now stops at each named member of whom the copy has a change that the file lacked, since that may be the one that the registrar remembers. It names each member whom its list takes off the roll, and another export takes that back. A new code has its own option, `--replaced` ([B1427](B1427.md)).
- **Test:** `RestoredRollTest.aNamedMemberLosesHerCodeInTheCopyAndNobodyGetsHerLostOne`, and for both refusals `aReplacementThatSheRemembersIsMadeAgainAndNoLostCodeVotes`.
- **Cost:** With that option, the export reads the whole copy.
- **See also:** [B766](B766.md).
