# B135: Ditto marks in the last column drop a member

State: fixed

- **Found by:** a model, as the second tester of the clients.
- **How it showed:** Two rows in a row ended with a quote mark. `roll check` counted three members of four, with no warning.
- **Cause:** The folded cell began with its line break, which trimming removed before the check for stray quotes saw it.
- **Fix:** That check reads the cells as the file has them.
- **Test:** `NobodyDroppedTest.aSpoiledListIsRefused[DITTO_MARKS]`, on 200 seeded lists. Nothing was refused before. The first reproduction now exits with 0.
- **Cost:** None seen.
