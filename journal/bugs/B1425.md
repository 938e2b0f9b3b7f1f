# B1425: The file of a signed election with two like sections is refused

State: open

- **Found by:** a model, as a tester of the fix of [B1120](B1120.md).
- **How it showed:** An earlier release signed an election with `Gießen` and `GIESSEN`. After the upgrade `election summary` refused its file, and the desk's Preview said "The election is not ready yet". Letters, voting, `site` and the result still worked.
- **Cause:** `SectionTables` compares names by the new rule alone, and is not told that the file was signed.
- **Test:** `SectionTablesTest.aFileThatAnEarlierReleaseSignedIsStillRead` is expected to fail.
- **Why it stays:** No fix was tried. `election summary` takes the election's folder instead.
