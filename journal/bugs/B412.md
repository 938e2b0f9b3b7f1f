# B412: The same command does not post a lost change while its file of codes is there

State: fixed

- **Found by:** a model, as the tester of the help desk's fixes.
- **How it showed:** `roll replace --out new.csv` said to run it again, and then that `new.csv` exists already.
- **Cause:** It looked for the file before it looked for lost changes.
- **Fix:** Lost changes come first. The file is left as it is.
- **Test:** `LostChangesTest.theSameCommandWorksThoughItsFileIsThere` failed before: nothing was posted. The first reproduction passes.
- **Cost:** None.
- **Since:** The fix of [B500](B500.md) has replaced this one and its tests.
