# B1429: With the board and the registrar's file lost, a lost new code can go to another member

State: open

- **Found by:** a model, as a tester of the fix of [B1304](B1304.md).
- **How it showed:** A newcomer was added after the last mirror, with the backup detached. The board and the registrar lost their disks. After the restore, the next member who asked for a new code was sent the newcomer's. The newcomer was added again and voted with both her codes, and the other member was told that she had voted.
- **Cause:** Neither the backup nor the restored log shows that the spare went out.
- **Test:** `OldCopyTest.aNewcomersCodeGoesToNobodyElseThoughTheBoardHasLostHerToo` is expected to fail.
- **Why it stays:** Taking spares from the other end helps only a file that knows that it is old, and only if the lost one did not do so too. Nothing else was tried.
