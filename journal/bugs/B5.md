# B5: A second restore from one copy uses the same rounds again

State: partly fixed

- **Found by:** a model, as the review of the board
- **How it showed:** A liar kept a nullification of the first run, and split two honest replicas with it in the second.
- **Cause:** The made-up block's round followed from the log's size alone.
- **Fix:** `--era N` raises that round. `restore` refuses, and names the era, if its own old sequencer or f + 1 replicas are past the round. Acks name the latest restored round, so no certificate outlives a restore either. The era is added to the size, and does not take the round's top bits, so that a forgotten era does not put a larger log below an earlier restore. What remains: if no replica of the earlier run answers, only the operators can know to raise the era. A second `start-late` on an empty log has no era.
- **Test:** `RestoreLossTest.aSecondRestoreFromOneCopyNeedsANewEraAndUsesNoRoundAgain` failed, as nothing was refused. `AfterRestoreTest.aCertificateFromBeforeARestoreIsNotOrdered` failed with the old batch in the log. The review's reproduction writes the folders itself with no survey, and was not rerun.
- **Cost:** On a restored board, a worker that runs apart gives acks that do not verify until it has had its first feed.
