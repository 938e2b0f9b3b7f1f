# B56: A worker is healthy while a file of ballots is empty or gone

State: fixed

- **Found by:** a model, as the tester of the board.
- **How it showed:** each replica in turn was started on an emptied bundle, and said 200 at once. After the fourth, 252 ballots were on none. A segment that was deleted under a running replica was never missed.
- **Cause:** a bundle counted as stored if its name existed. Record files were scrubbed through descriptors that stay open.
- **Fix:** a worker reads and checks each of its bundles before it is healthy. Ten times a second it looks at the names and lengths of its segments and of 256 bundles. It is not healthy from finding a loss until it has made it good. Any open record file whose name is gone, or leads elsewhere, is written again from its descriptor, in a sequencer too.
- **Test:** `LostFileTest`, which failed with "array lengths differ, expected: <386446> but was: <0>" and "it never came to be that they are back", and `BatchStoreTest.aSegmentThatIsDeletedWhileOpenIsThereAtTheNextStart`. The simulator now empties a bundle. The first reproduction passes, for an emptied bundle and for a deleted segment.
- **Cost:** a start reads all of a worker's bundles before it is healthy, though it serves meanwhile. Not measured.
