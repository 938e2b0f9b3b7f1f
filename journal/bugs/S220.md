# S220: The root does not cover the batches that the file `order` names

State: fixed

- **Found by:** a model, by reading
- **How it showed:** It did not. This is no bug, and nothing was changed.
- **Cause:** The digests only say where to look. `BundleAssembly` takes an entry only if it has the leaf hash, which the root covers, and a reader checks it again. With a wrong digest the worker answers 503 for an entry that it has in no full bundle, and other workers are asked. While a sequencer runs, the scrub mends the file.
- **Fix:** None.
- **Test:** `SavedLogTest.anOrderThatNamesWrongBatchesNeverServesAWrongEntry` gives one position another's batch. It passed at once.
- **Cost:** None.
