# B41: One liar's batches or blocks crash honest replicas at every start

State: fixed

- **Found by:** a model, as the review of the board.
- **How it showed:** three ways. Three million batches of 15 bytes, all within the quota, filled the heap at the next start. Blocks padded to 512 KiB did the same to every sequencer. A record planted inside a batch was indexed once its frame rotted, and ended every run.
- **Cause:** the quota counted bytes alone, refilled with time, and no ballot's form was checked. A sequencer keeps the blocks of two stretches, whatever their size. Records found past damage were trusted.
- **Fix:** a ballot's form is screened, and a request costs 1 KiB at least. A peer may leave 64 MiB or 4,096 undecided batches in a run, whatever the time. A decided batch that brought no entry goes with its segment, also while the log is short or closed. A stretch ends at 8 MiB of payloads, which have version 3 so that older blocks make the stretches that they always did. A record past damage counts only if it has its digest.
- **Test:** `LyingOriginTest.aScrapThatOnlyBeginsAsABallotIsNotStored` got 200. `PaddedBlocksTest` failed with "every start reads 39 MiB of padding into memory", and `BatchStoreTest.aRecordThatALiarPlantedInHerBatchIsNotIndexedWhenItsFrameRots` with a real batch hidden. `QuotaTest` checks the new bound. The reproduction of tiny batches passes. That of the planted record now stops at its first step, since the scrap is refused with 422. That of the padding was not rerun.
- **Cost:** not measured. Every stored ballot is parsed once more. While a worker of a replica is down no segment goes, so a liar's decided batches then stay, as fast as its quota allows.
