# B80: One replica that is restored while the board runs is healthy and takes no part

State: fixed

- **Found by:** a model, as the tester of the operator's tools
- **How it showed:** It stayed at 6 entries with `/health` 200, and the next crash stopped the voting.
- **Cause:** Its round was above the board's, and it counted its peers' lower rounds as reached.
- **Fix:** `restore` refuses a board with a ready quorum (B2). If that board was out of sight, a report from before the replica's own restore counts for nothing, and its health asks for an empty folder.
- **Test:** `RestoreLossTest.aReplicaThatWasRestoredUnseenByARunningBoardIsNotHealthy` failed with a health of 200. The first reproduction now ends with `refused`.
- **Cost:** None known. Not measured.
