# B204: A counter that is behind runs out of heap if ballots are large

State: fixed

- **Found by:** a model, by reading `LocalCounting`
- **How it showed:** With four questions of 250 options, a ballot has over 30 KB. The counter's code, on the launcher's least heap and 12,000
  ballots behind, ended with `OutOfMemoryError`. A counter is that far behind after an outage, or on a new folder.
- **Cause:** It worked on at least 16 ranges of 1,024 entries at once, whatever their size: up to 1 GB.
- **Fix:** The ranges in progress hold an eighth of the heap at most, or one range. Shards use the same class.
- **Test:** `LargeBallotsTest.itCountsThemAll`, whose process died before the fix. It was also run once with 6,000 ballots of 64,679 bytes, and passed on
  384 MiB, with about 170 MB left after each of the last ten full collections. It was not tried with a server in the same process.
- **Cost:** On the least heap, ballots of over 3 KB get fewer than 16 ranges at once, and the largest get one. The time was not measured.
