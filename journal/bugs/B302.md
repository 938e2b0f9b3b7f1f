# B302: A mirror cannot go on if the board has lost entries that the mirror holds

State: fixed

- **Found by:** a model, as the fourth tester of the operator's tools.
- **How it showed:** Every worker lost its disk, and the board gave five more receipts ([B312](B312.md)). The mirror had all the earlier ballots, and failed on each try with 503 for entries that it held. So `restore` refused its copy as too short.
- **Cause:** It fetched its last partial bundle again from the first entry.
- **Fix:** It keeps the entries of that bundle if they match the new head's hashes, and asks only for the rest. A replica with no saved head no longer gets the advice to add `--replicas`.
- **Test:** `GoneBackBoardTest.aMirrorAsksOnlyForTheEntriesThatItLacks` failed with "503 for entry 256". `aMirrorDoesNotBuildOnADamagedLastBundle` guards the new path. The first reproduction is B312's.
- **Cost:** Not measured.
