# B905: "Another person" at the desk waives every guard

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** A late member had her mother's name and street. Two requests for her, as `77` and `0077`, were both approved, and both codes voted. So did one request that a restored backup brought back.
- **Cause:** The tick became the registrar's `--another-person`, which waives every likeness and the check for an old copy. The clerk had been shown one member.
- **Fix:** The page names every like member and waiting request. The request stores their ids, and the approval runs every guard and waives only those ids. `roll add` names all like members too, both when it refuses and when `--another-person` passes them.
- **Test:** `OneOwnerTest.anotherPersonWaivesOnlyThoseWhoWereShown` and `aRequestThatARestoreBringsBackGivesNoSecondCode`.
- **Cost:** On an old copy only the registrar's command can add a member. A ticked request of format 4 names nobody, so it must be asked for again.
- **Since:** The command's option is as narrow ([B1205](B1205.md)).
