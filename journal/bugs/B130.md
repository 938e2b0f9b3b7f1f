# B130: A replica with a small heap answers 503, and a mirror ends

State: fixed

- **Found by:** a model, as the tester of the limits on peers
- **How it showed:** with one replica at 384 MiB and bundles of 2.5 MB, `mirror --replicas` ended with "answered HTTP status 503" in 17 runs of 27.
- **Cause:** one reader's 32 downloads are more than such a replica holds for strangers, and the reader never asked again.
- **Fix:** a node that says that it has no room is asked again, after pauses that the reader chooses, during the first half of the request's time. The pauses count as the download's time, so they can shrink the window. Any other 503, and one for a head or another short file, still fails at once, and the replica's bound is unchanged.
- **Test:** `SourcesTest.aNodeWithNoRoomForAnAnswerIsAskedAgainWhenTheReaderChooses` failed with "answered HTTP status 503". `aNodeThatNeverHasRoomIsGivenUp`, `aHeadIsAskedForOnce` and `aNodeThatIsDownIsAskedOnce` hold the limits. The first reproduction was rerun, before short files were exempted: 5 mirrors of 5 exited 0, where 5 of 5 had failed.
- **Cost:** among several replicas, one that has no room is passed over when it is late, where it was at once. Not measured.
