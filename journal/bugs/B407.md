# B407: A running node does not mend its saved head or its leaves

State: fixed

- **Found by:** a model, as the tester who checked clients' requests against the promises.
- **How it showed:** A flipped bit in a worker's or a counter's head, or in the counter's leaves, stayed. A head that was deleted stopped the node at the next ballot.
- **Cause:** Those files were read only at a start.
- **Fix:** A head is read back every few seconds, and written anew from memory if it differs or its file has gone. The counter checks 32,768 leaves every 2 s against its head, and fetches the tiles that are wrong.
- **Test:** `GoneBackTest.aRunningCounterMendsItsHeadAndItsLeaves` and `HeadFileTest.aHeadIsSavedThoughItsFileHasGone` failed before. `BadSectorTest.aRunningWorkerWritesItsHeadAgain` came with the fix. In the first reproduction no node stops now, and the deleted heads and the leaves come back. It still exits with 1, since it compares both slots of a head with the old bytes, and a new file has one.
- **Cost:** Those reads, in the counter's own thread. Not measured.
