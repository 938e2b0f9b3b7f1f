# B112: A replica that is behind within one stretch never catches up

State: fixed

- **Found by:** a model, as the tester of the promises
- **How it showed:** After one flipped bit in `chain`, a replica stayed `damaged` on a closed board, though nine peers had the blocks. It needs no rot: a replica that is cut off between a finalization and its block sticks in the same way.
- **Cause:** The answer to its fetch ran past the wanted block to a later finalization, which the tree dropped as neither the next nor a recent one. The fetcher judged an answer by its last block, and so kept nothing.
- **Fix:** It keeps an answer up to the last block that is wanted or known to be certified.
- **Test:** `ScenarioTest.aReplicaThatWasCutOffBetweenAFinalizationAndItsBlockCatchesUpWithinOneStretch` failed with `not certified within 30000 ms`, fetching the same 468 blocks again and again. The first reproduction is now healthy with both bits flipped.
- **Cost:** None known. Not measured.
