# B1429: With the board and the registrar's file lost, a lost new code can go to another member

State: fixed

- **Found by:** a model, as a tester of the fix of [B1304](B1304.md).
- **How it showed:** A newcomer was added after the last mirror, with the backup detached. The board and the registrar lost their disks. After the restore, the next member who asked for a new code was sent the newcomer's. The newcomer was added again and voted with both her codes, and the other member was told that she had voted.
- **Cause:** Neither the backup nor the restored log shows that the spare went out.
- **Fix:** The latest backup takes each change before it is made, or the change is refused ([B1543](B1543.md)). So it knows every spare that went out. For any other copy, replicas say whether the board has been restored. A board that never was gets the lowest free spare, and a restored one gets one of the upper half (`FreeSpares`). [The options](../lost-spares.md).
- **Test:** `LatestBackupTest.whileItIsAwayNoChangeIsMadeAndLookupsGoOn`, `OldCopyTest.aNewcomersCodeGoesToNobodyElseThoughTheBoardHasLostHerToo` and `RestoredRollTest.aReplacementThatSheRemembersIsMadeAgainAndNoLostCodeVotes`.
- **Cost:** One header on `GET /credentials`.
- **See also:** [B1540](B1540.md), for a loss of the latest backup as well.

After 0.6.0, [a journal at the authorities](../the-register-as-a-cache.md#tests) replaced the backup that got each change, and the export. That page says where their tests went.
