# B9: A mirror, a site or a receipt is reported before it is on the disk

State: fixed

- **Found by:** a model, in the first check of the promises.
- **How it showed:** `mirror` said that the copy was whole. After a power cut its tiles had no bytes.
- **Cause:** Tiles, the roll and the tables were renamed into place with no sync. `site`, `preview`, `vote --receipt` and a fork's proof were written in place.
- **Fix:** `PendingFile` is the one way to make a file or a folder. It has no unsynced variant, and its `rename` and `delete` sync too. A mirror that goes on from an earlier run first syncs what that run left. `ModuleRulesTest` refuses other writers.
- **Test:** `SavedFilesTest` records the JVM's syncs. Its three tests failed with "is not synced".
- **Cost:** Two syncs for each tile of a mirror. Not timed.
