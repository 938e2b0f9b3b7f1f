# B1240: A mirror whose own paper counts are damaged takes older ones

State: fixed

- **Found by:** a model, by reading.
- **How it showed:** A copy held a recount, and one bit of its `paper` was flipped. The next run took the source's older counts, with no warning.
- **Cause:** That file was all that knew of the recount.
- **Fix:** `PaperFiles.write` keeps both files a second time, in `paper-copy/`. A mirror mends either pair from the other before it looks at the source.
- **Test:** `MirroredPaperTest.damageToTheCopysCountsDoesNotBringOlderOnesBack`.
- **Cost:** One more folder in a record with paper.
