# B79: A replica serves a damaged roll, and misses one that is replaced

State: fixed

- **Found by:** a model, as the tester of the board, and as the tester of the count.
- **How it showed:** `GET /roll` gave 200 with a flipped bit, for good if the folder was read-only. A table that was deleted or replaced was never written again.
- **Cause:** the election's files were served by path, past the checks. The scrub read the mapping made at the start.
- **Fix:** downloads are read through the checked blocks and their repairs, and fail at a damaged one: with 503 in the first 64 KiB, and later by breaking off. The manifest and the policy come from memory. The scrub writes a file again whose name is gone or leads to a wrong file, and then maps the new one.
- **Test:** `DamagedRollTest.noDownloadOfTheElectionsFilesHoldsADamagedByte`, which failed with "roll came damaged", and `ElectionRepairTest.filesThatAreDeletedOrReplacedByBadCopiesAreWrittenAgain`, which timed out. The tester of the board's script passes. The other gets right files after 20 s, and still exits with 1, since it counts the 503 that comes at once as wrong bytes.
- **Cost:** not measured. A download costs a CRC of each block, and a hash at its first use.
