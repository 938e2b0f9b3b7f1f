# S2: A backup made with hard links is not seen as a copy, and a restored folder takes old stretches

State: fixed

- **Found by:** a model, as the tester of the operator's tools, by reading.
- **How it showed:** A linked `stamp` has the original's birth time, so the backup passed for the original. The second half had been fixed with B80 and B87, and had no test.
- **Cause:** The stamp tells a copy by its birth time, and a link is no copy.
- **Fix:** The stamp is replaced at each start and whenever the log grows. If it then has another link, the old file is overwritten with a false time, once the new name is durable. A link that still passes is thus at most a second behind the folder. Digests of stretches are heeded only from a peer that has been through the same restore, or a later one.
- **Test:** `FolderStampTest.aBackupOfHardLinksShowsOnceTheOriginalHasGoneOn` failed with "the backup passes for the original". `RestoreLossTest.aRestoredFolderHeedsNoStretchesOfTheBoardBeforeIt` holds the second half, and fails when that check is taken out.
- **Cost:** One `stat` for each stamp, and two syncs once after each such backup. Not measured.
- **Tried and failed:** Stating the folder's own birth time was weighed and dropped: links can be put back into the same folder. Three kinds of link are still not seen, and only [the witnesses](B7.md) guard against them: one that an earlier release left behind, one whose original is killed between the rename and the overwrite, and one whose original is retired before its stamp is next replaced. The last two were found by reading.
