# B34: Rot in the worker's tree gives bad receipts

State: fixed

- **Found by:** a model, as the review of the board.
- **How it showed:** by reading. In the test, one flipped bit in the tree's scratch file gave a 200 with a path that does not verify.
- **Cause:** the tree, and the list of each entry's batch, lay in scratch files with no checksums.
- **Fix:** each hash, and each bundle's part of the list, has a CRC-32C. A read that meets damage fails, and the node stops. Its next start builds both again, as every start does.
- **Test:** `DamagedScratchTest`, which failed with "it gave a receipt from a damaged tree". It had no reproduction before.
- **Since then:** the scratch files and that test [are gone](../forty-million.md#a-workers-order).
- **Cost:** 8 more bytes of scratch file for each entry, and a restart after damage. The CPU was not measured.
