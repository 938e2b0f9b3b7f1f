# B1121: After a corrected list, the set-up page shows the old election id

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** After the set-up, she uploaded a list with as many members and one other id, and started the set-up again. It told her to publish the old roll's id, and no codes could be made.
- **Cause:** The definition was unchanged, so the coordinator kept its roll. A registrar who held the finished election never looked at her list.
- **Fix:** `RollMembers` compares a list with the one that the roll was made for. `election join` refuses a changed list. The desk asks before each set-up, and then begins the registrar's part again, which gives a new definition.
- **Test:** `DeskPrepareTest.aCorrectedListIsNotGivenTheOldElectionsId`, seen failing.
- **Cost:** The registrar's list is read two to four more times in a set-up.
