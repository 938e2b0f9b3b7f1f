# B184: `authority erase` takes another authority's data folder

State: fixed

- **Found by:** a model, among the leads of the second tester of the operator's tools.
- **How it showed:** With erased keys or `--force` it deleted that authority's sums, left its own, and exited with 0.
- **Cause:** It did not check whose folder it was.
- **Fix:** It checks the folder's mark, as a node does.
- **Test:** `CounterTest.secretsAreErasedOnlyOnceTheResultStandsAndTheNodeHasStopped`. Nothing was refused before.
- **Cost:** None.
