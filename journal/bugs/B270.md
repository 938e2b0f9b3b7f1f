# B270: An audit runs out of heap if ballots are large

State: fixed

- **Found by:** a model, by reading `CertifiedLog` after [B204](B204.md)
- **How it showed:** With ballots of over 30 KB, 24 processors and a heap of 384 MiB, the audit's process ran out of heap before it gave a verdict.
- **Cause:** `CertifiedLog.read` held 16 bundles and two more for each thread, whatever their size. `mirror` and `replica restore` read the same way. The monitor reads no bundles.
- **Fix:** It holds no more than fit in an eighth of the heap, and one at least. That rule is `BundleRoom`, which workers, counters and readers now share.
- **Test:** `ReadAheadTest.itReadsNoFurtherAheadThanItsHeapHolds`, whose process exited with 3, the JVM's status for a full heap, when the limit was taken out.
  The fault did not show in `mirror`, which copied 24 bundles of 15 MB on that heap and two cores before the fix. `replica restore` was not tried with such bundles.
- **Cost:** With large ballots and a small heap, an audit uses fewer cores. Not measured.
