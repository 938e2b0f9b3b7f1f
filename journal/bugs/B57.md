# B57: Empty folders begin a second log before the opening time

State: fixed

- **Found by:** a model, as the tester of the operator's tools, and the tester of the promises
- **How it showed:** Replicas on empty folders, before the opening or with clocks that were slow at boot, began a new log, and every counter halted.
- **Cause:** The permit to begin the log took "before the opening" for "the log is empty".
- **Fix:** The witnesses of B7. A board may wait for days to open, so one that comes up in that time is heard too, and stops the first block.
- **Test:** `WitnessTest.emptyFoldersBeginNoSecondLogWhileTheirClocksAreBeforeTheOpening` failed with `replica 1 went on`, and `aWitnessThatComesUpBeforeTheFirstBlockIsHeard` timed out. The operator's reproduction now ends with `no second log`. The other now stays `joining` and gives no second receipt.
- **Cost:** Until the first block, each silent witness is asked twice a second. Not measured.
