# B1380: With many sections every counter ran out of memory, and there was no result

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** 1,500 sections, 18 motions and a choice among 30, with different authorities away in turn. After 3,000 ballots the authorities, on heaps of 384 MiB, ended with `OutOfMemoryError`, and again at each restart.
- **Cause:** The count grows with bands × authorities × lanes, and nothing was sized by that.
  - Sums and openings were kept as decoded points, and all cells were searched at once.
  - A checkpoint was one JSON text, copied several times over and then kept for scrubbing.
  - A range's count could be too long for a shard's reply, and 32 of them could wait whatever their size.
  - `audit --merge` held every part's sums at once.
- **Fix:**
  - Sums and openings are kept encoded. Ballots are decoded a megabyte at a time, and cells are searched 16 parts at a time.
  - A checkpoint of format 5 is written and read in chained pieces, and scrubbed by its checksum. Formats 1 to 4 still open. One of those that is over a sixth of the heap is counted again from the log.
  - `CountSize` gives the most that a count can grow to. The length of a range, and how many are in progress, follow from it.
  - A counter, `audit`, `mirror` and `result` refuse at their start if that is over a third of the heap, and name a heap that is enough.
- **Not chosen:** Refusing alone would have left the largest elections with checkpoints that no array can hold. Keeping the sums on disk would need no refusal, but makes the checkpoint a store with updates in place.
- **Test:** `ManySectionsTest` saves and loads the largest count of 1,500 sections in the least heap, and in the heap that a refusal names. `AuditRoomTest`, `SavedSumsTest` and `GroupOpeningTest` cover the rest.
- **Cost:** Adding to a band's escrow sums now decodes and encodes them, on the one thread that joins ranges. These are microseconds a ballot for that step, with 18 answers in ranges of 256, as the best of 39 rounds on a busy machine. Verifying took 70 to 190.

  | sections | all present: before | after | one authority away: before | after |
  |---|---|---|---|---|
  | 1 | 0.1 | 0.2 | 0.2 | 0.6 |
  | 32 | 1.2 | 1.8 | 1.9 | 9.0 |
  | 256 | 4.8 | 21 | 11 | 72 |
