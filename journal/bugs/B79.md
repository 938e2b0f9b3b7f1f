# B79: A replica serves a damaged roll, and misses one that is replaced

State: fixed

- **Found by:** a model, as the tester of the board, and as the tester of the count.
- **How it showed:** `GET /roll` gave 200 with a flipped bit, for good if the folder was read-only. A table that was deleted or replaced was never written again.
- **Cause:** the election's files were served by path, past the checks. The scrub read the mapping made at the start.
- **Fix:** downloads are read through the checked blocks and their repairs, and end as a failure at a damaged one. The manifest and the policy come from memory. The scrub writes a file again whose name is gone or leads to a wrong file, and then maps the new one.
- **Test:** `DamagedRollTest.noDownloadOfTheElectionsFilesHoldsADamagedByte`, which failed with "roll came damaged", and `ElectionRepairTest.filesThatAreDeletedOrReplacedByBadCopiesAreWrittenAgain`, which timed out. The first reproduction was not rerun.
- **Cost:** not measured. A download costs a CRC of each block, and a hash at its first use.
