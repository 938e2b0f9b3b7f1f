# B571: With many sections, a counter drops its shards' sums and the page shows no result

State: fixed, and never released

- **Found by:** a model, in [the review of version 3](../review-of-version-3.md).
- **How it showed:** With 90 sections and 18 lanes, a counter logged that its shard's answer was too long, and counted the range itself. With 4,096 groups, the page found no result at any authority.
- **Cause:** Sums are now kept by band and results by group, but their readers still took only a usual answer: 512 KiB in Java, and 256 KiB in the page.
- **Fix:** A counter takes up to 17 MiB from its own shard, and past that still counts the range itself. The page, the audit and `quorate status` work out a result's limit from the definition.
- **Test:** `SectionsCounterTest.countersAndAShardMergeAlikeAndOpenEveryPart` and the page's "a result is read however many groups it has" failed before. The change to `quorate status` has no test.
- **Cost:** None.
