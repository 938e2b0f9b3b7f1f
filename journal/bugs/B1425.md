# B1425: The file of a signed election with two like sections is refused

State: fixed

- **Found by:** a model, as a tester of the fix of [B1120](B1120.md).
- **How it showed:** An earlier release signed an election with `Gießen` and `GIESSEN`. After the upgrade `election summary` refused its file.
- **Cause:** `SectionTables` held every file to the rule for new elections.
- **Fix:** A file is read by the earlier rule, and a question finds its sections as a member does. `election define`, the desk and the coordinator refuse like names when they make a new definition, and the summary warns of them.
- **Test:** `SectionTablesTest.aFileThatAnEarlierReleaseSignedIsStillRead`, seen failing.
- **Cost:** None.
