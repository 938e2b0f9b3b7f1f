# B1245: With a full disk, the monitor stops at a changed page and does not report it

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** The host changed `page.js` while the monitor's disk was full. The running monitor ended, and `--once` gave only the disk's error.
- **Cause:** `PageWatch` wrote its copy of the file before it reported the finding, and a failed write ended the round.
- **Fix:** It reports the finding, says that the copy is not kept, and tries again in each round.
- **Test:** `FinishedSiteTest.aChangedFileIsReportedThoughItsCopyCannotBeKept`.
- **Cost:** None.
