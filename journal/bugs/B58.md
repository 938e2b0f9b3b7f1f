# B58: A backup that was taken at the upgrade is not seen as a copy

State: fixed

- **Found by:** a model, as the tester of the operator's tools
- **How it showed:** Folders of 0.3.0, put back after 0.4.0 had run, were healthy and forked the log.
- **Cause:** A folder with no stamp was taken for an original.
- **Fix:** The witnesses of B7, which need no stamp. They cover backups made with hard links too.
- **Test:** `WitnessTest.aBoardOnSnapshotsDoesNotGoOn` uses copies with no stamp, and failed with `replica 1 went on`. The first reproduction now ends with `the copies wait`.
- **Cost:** That of B7.
