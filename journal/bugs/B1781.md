# B1781: On slow links, a starting worker never copies many unordered batches

State: fixed

- **Found by:** a model, as a tester of the core.
- **How it showed:** While replica 1 of four was down, a liar had two others store 12 MB of batches, and never had them ordered. Replica 1 started on links of 4 Mbit/s.
  After 90 s and 80 MB it still said "awaits the unordered ballots of a quorum". Nothing was lost, and members still voted.
- **Cause:** An answer of up to 8 MiB had 10 s. A late one was dropped whole, and asked for again.
- **Fix:** Another replica's answer is awaited while it flows. Each is asked on its own thread, so a slow liar holds up nobody, and open requests end once enough have answered. In the same case the replica was healthy after 48 s and 30 MB, in one run.
- **Test:** `SlowLinksTest.aStartWaitsForUnorderedBatchesThatComeSlowlyButNotForOneHolder`.
- **Cost:** None on a ballot's path.
